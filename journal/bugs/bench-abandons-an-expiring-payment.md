# `bench` reported a false violation for a revoked payment

**Found by** reading; it was a known issue.

**Cause.** A wallet with an expiry time ran until 30 s after the drain, even while other slots were closing. The worker then submitted its transfer as an ordinary one. If the wallet had revoked it, it was refused or superseded, which counts as a violation.

**Fix.** Such a wallet keeps its payment until its thread has closed no slot for 30 s, like the worker's own transfers. The violation then says that.

**Test.** `expiring_payment_stays_with_its_wallet_while_other_slots_close`, in virtual time.

## Not fixed: a pruned attacked slot with several shards

A shard identifies such a slot's transfer by [its sender's balance](../bench-deferred-slots.md), and knows only its own credits. The message now calls the run inconclusive.

| option | why not |
| --- | --- |
| Each shard's result has its credits to the attackers, or their parity | Every sharded run pays a bit for each attacked slot, 560 kB for 15 minutes of the peak, and the merge must resolve slots |
| The audit skips the checksums of those accounts | A run has had 38,000 such slots, which would leave nothing to compare |
| Conflicting transfers get another difference than their amount | It changes the benchmark's traffic |

None was built. `known_issue_credit_of_another_shard_hides_a_pruned_transfer` shows the case.
