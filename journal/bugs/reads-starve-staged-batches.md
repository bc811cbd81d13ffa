# A validator that was busy with reads never verified its batches

Found by a model that tested the [windows of the classes](overload-of-preflights-stops-wallets.md). Release 0.5.0 has it too.

**Symptom.** One of four validators was down, and another ran for 3 ms of every 50. One address overloaded reads, preflights and signed reads. Those were served within 0.8 s or shed,
but 66 to 100 of another address's 100 payments got `pending`. Without the overload, they took at most 105 ms.

**Cause.** Staged batches waited for a larger job for as long as their class had a ready task, unless they had 768 transfers or more. Reads and preflights are tasks of that class,
and the gateway's windows keep a standing queue of them at a slow validator. The overload simulation has a model of the validator, without this rule.

**Fix.** Staged batches wait at most 50 ms for other tasks. They still wait for a free worker. In three runs, all payments were then final, with a median of about 0.3 s.

**Test.** `batch_is_verified_while_reads_keep_the_queue_busy`.

**Cost.** Under such an overload a validator runs up to 20 small verification jobs per second and class. The peak rate was not measured.

**Left.** Payments have no reserved share of a slow validator: `known_issue_floods_take_the_payments_share_of_a_slow_validator`
and `known_issue_flood_of_revocations_times_out_beside_a_byzantine_validator`.
