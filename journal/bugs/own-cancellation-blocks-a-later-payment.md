# A wallet's own cancellation blocks a funded payment

**Found by** simulator seed 7906.

**Symptom.** A wallet with a single store revokes a slot, restarts, and reports a stored payment as `Blocked`, as if another store had cancelled it.

**Cause.** `is_decision_own` records that this store has found the revoked slot undecided. A commit with an empty queue reset it with the other `BackupDifferences`. A payment that was stored afterwards,
and loaded before the slot was closed, thus met a cancellation of an unknown author.

**Fix.** The flag is kept, and loaded, for as long as the slot is revoked. The simulator's check is unchanged.

**Test.** `own_cancellation_blocks_no_payment_that_was_stored_during_the_revocation`.

**Cost.** One more read when a store opens with a revocation and no payments.
