# The repair of an unflushed lock panics

**Symptom.** In simulator seed 16131, a validator with a full disk panicked while its relay repaired a lock.

**Cause.** The slot named an entry beyond the lock archive's flushed length, and `read_chain` indexed an empty list of index records.

**Fix.** `read_chain` returns `ArchiveTooShort`. The repair treats that like other damage, and relocates the slot.
