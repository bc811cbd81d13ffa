# After an unconfirmed restore, a cancelled payment was made

**Found by** a model that read the exceptions to the [evidence for cancellations](../../docs/reference/wallet.md#cancellation).

**Symptom.** A backup's restore missed one validator, which held the lock of the lost store's transfer. The backup reported a payment of that transfer as `cancelled`, and the transfer then became final.
Likewise, an earlier backup made a payment that such a wallet had cancelled.

**Cause.** A wallet that waits for a restore closed no slot, and reported by a quorum's replies alone. That is the one state in which it knows that it may have missed a lock.

**Fix.** It closes the slot like any other wallet, because a revocation conflicts with no transfer. It still signs no payment. Refusing the cancellation until a restore was the other option, but a validator can be down for days.

**Tests.** `backup_with_an_unconfirmed_restore_cancels_no_payment_that_a_hidden_lock_then_makes` and `backup_makes_no_payment_that_was_cancelled_after_an_unconfirmed_restore`.

**Cost.** Such a cancellation or expiry takes four more requests and a sequence number.
