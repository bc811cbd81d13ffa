# A payment that had expired in the lost part of a store stayed `indeterminate`

**Found by** a model that tested the wallet service's restores.

**Symptom.** A backup had a signed payment. That had since expired, and the account had paid again. After the restore, every repeat answered `indeterminate`.

**Cause.** A wallet abandons a signed payment whose slot a newer copy has used, and never signs it again. The service ended it only if it had a stored cancellation.

**Fix.** After a rollback, a repeat ends it as `expired` if its time has passed, and otherwise as `cancelled`, once the account's whole history is imported and lacks it.
After `accept_missing_history` it stays `indeterminate`, because a forgotten transfer may be its own. The account stores that flag, which [was later inverted](paid-service-payment-is-reported-as-cancelled.md).

**Test.** `signed_payment_that_has_expired_in_the_lost_part_ends_as_expired`.

## A key that the backup lacks

Its repeat after `POST /v1/restore` is a new payment, and no rule can do better. A payment that fails or is cancelled unsigned leaves nothing in the network. So the run in which the lost part has ended a key, and the run in which it has never seen it,
leave the same store and the same ledger, and the second must be paid. Only a copy of every key outside the store tells them apart, which is what a synchronous standby is. A paid key with another amount is noticed by its 15-bit tag,
if it was alone in one of the last 32 transfers and the memo is the same.
