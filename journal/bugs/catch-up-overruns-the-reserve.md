# Catch-up overran a small `min_free_bytes`

**Found by** the model that tested [unequal full volumes](unequal-full-volumes.md), in virtual time.

**Symptom.** A validator returned with a backlog above the free space of its archive volume. On real processes, catch-up left 56 KiB of a reserve of 256 KiB.
That was too little to download a checkpoint, so the validator stayed full.

**Cause.** The state machine learned the free space only every 100 ms, and applied any number of records in between.

**Fix.** It counts the bytes that catch-up adds to the log and the archive. Each check gives it a limit: the count that has been written, plus the free space above
the next threshold that would stop catch-up. Beyond the limit, the relay gets `Overloaded` and repeats the request. The same validator then became ready again.

`DiskFull` was rejected as that response. The count adds the bytes of two disks, so it can be too high, and the relay would then skip records for a checkpoint without need.

**Tests.** `catch_up_leaves_the_reserve_between_two_checks_of_the_free_space` and `validator_whose_backlog_exceeds_its_free_space_is_freed_by_two_checkpoints`.

**Cost.** Close to a threshold, catch-up pauses until the next check. Live payments are not counted: a validator that waits for checkpoints stops those a whole
`min_free_bytes` above the space of a checkpoint.
