# A recovery ignored a reported lock, and one balance was spent twice

**Found by** a model that reviewed the fix which hides pending transfers from strangers, before any release had it. With one liar of four and one lost disk,
honest validators applied two certificates for one slot.

**Cause.** That fix let the precheck pass every funded sender's transfer for the slot after its next one. `select_new_locks` took a passed precheck to mean "the next slot".
If the validator abstained there, it dropped the reported lock of the following slot as known, and later voted for another transfer.

**Fix.** It compares the sequence itself. The precheck's other callers go on to `lock_batch`, which applies the whole vote rule. The model has one slot, and 1,000
simulator seeds had passed with the fault.

**Test:** `abstention_does_not_hide_a_reported_lock_of_the_following_slot`. **Cost:** none.
