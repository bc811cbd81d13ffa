# The first start in a new network deleted the previous network's archives

**Found by** a model that tested the operator's tools.

**Symptom.** With new keys, a new data directory and the old archive volume, `init` and `check` succeeded, and `run` emptied both archives without a log line.

**Cause.** Only a snapshot ties a log to its archives. Without one, a start truncates them to 0 entries, and expects the replay to write them again.

**Fix.** `init` refuses a directory with archives. That leaves a path that changes afterwards, so a start whose snapshot counts no record also compares the archive's first
record with the log's, and discards both archives if they differ. It does not refuse, because a returning log legitimately meets the archives of its abandoned recovery.

**Tests.** `new_log_is_not_created_beside_existing_archives` and `archive_of_another_log_is_set_aside_although_no_snapshot_refers_to_it`.

**Cost.** A start before the first snapshot reads the log once more.

## Found in a review of the fix

A model that reviewed the storage fixes showed this on real processes.

**Symptom.** A kill while another log's archives were set aside forced a recovery.

**Cause.** The index was renamed before the new one existed.

**Fix.** Those archives are retained by hard links, as in a recovery, and the index is replaced atomically.

**Test.** `rollback_that_only_the_archives_show_needs_a_recovery_after_a_kill_at_any_step`, whose second case has no snapshot.
