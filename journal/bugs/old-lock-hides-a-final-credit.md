# After 25 s, a final credit gave `insufficient_funds` again

**Found by** models that tested [the wait for a late credit](final-credit-gives-insufficient-funds.md), and shown on processes.

**Symptom.** A gateway returns the certificate of 500, and fails before the delivery. The payee's payment of 400 gets exit code 5 in these cases:

| case | cause |
| --- | --- |
| The payer is frozen, so no relay completes the transfer, and 30 s pass | Validators dropped a lock from `MaxBalance` at the age of 25 s |
| Two of four validators pause for 30 s while the payee waits | The wallet's 25 s included the outage, and their end was a refusal without a proof |
| A voter has just recovered (a unit test only) | An inherited lock counted only after 0.5 s, like a new one |

We had assumed that lost disks hide such a credit. They do not: a recovery's q reports include an honest voter, so the lock comes back.

**Fix.** Both limits of 25 s assumed that relays always complete a transfer by then.

- A lock counts at any age. A start reads the outputs of a snapshot's locks from the lock archive, and an inherited lock counts at once.
- The table still lists 65,536 outputs. Beyond that, the total of each smallest transfer counts toward every account, as does the sender's balance for an unreadable lock. The bound stays true, and dust barely raises it.
- `insufficient_funds` always needs the proof. Without it, a payment ends as `not_sent`, and in the wallet service as `failed` with the error `delayed`. An interval between two reads counts for at most 5 s.

| option | verdict |
| --- | --- |
| Wait until the proof or the credit arrives | Anyone could block an account's queue with one lock that stays open. |
| Refuse `MaxBalance` while any lock is unlisted | 16 transfers of dust would end all refusals in the network, for good. |
| Age locks only while certificates are applied | It still drops a frozen payer's final transfer. |

These were rejected on paper.

**Tests.** `lock_counts_toward_a_max_balance_until_its_slot_is_applied`, `archived_lock_of_a_snapshot_counts_toward_a_max_balance`, `credit_that_stays_late_ends_its_payment_without_a_refusal` and
`outage_does_not_use_up_the_wait_for_a_late_credit` failed without the fix. They replace tests that asserted the limit of 25 s. The ledger's `durability.rs` has three more, for inherited, unreadable and unlisted locks.

**A bug in that fix.** A model that tested it queued 200 unfunded payments, largest first, at a payee with a stream of small credits. Each needed a proof of its own, and after 25 s the last 132 ended as `not_sent` without an attempt.
A payment now ends that way only after the refusal of a bound that is at least its own. After the lowest bound, the wallet also tries half of the shortfall, which serves such a backlog at once:
`payment_behind_a_late_credit_gets_its_own_proof` and `one_proof_refuses_a_descending_backlog_beside_a_small_late_credit`.

**A proof that never came.** That model also let one of four validators lag, and delayed another by 100 ms. Every unfunded payment then ended as `not_sent` after 25 s. The driver waited only for the hedge delay, as for a
predicate that it can correct. It now gives the others 500 ms while at most f refuse `MaxBalance`: `max_balance_awaits_a_distant_validator_while_at_most_f_refuse`. A needed validator that is slower still prevents the proof.

**Cost.** A start reads up to 65,536 outputs. Each archived lock without a proof takes a map entry for as long as it is open. While one would fund a payment, that payment delays its queue by 25 s.

**What remains.** The proof omits a payer that has equivocated, whose transfer [only its holder can apply](../../docs/guarantees.md#requirements-that-are-not-met).
