# A start on a copy of the data directory excludes the original (open)

**Found by** the simulator's seed 1863, after another fix had changed its schedule. A model that reviewed it reproduced it on real processes, also with 0.3.0.

**Symptom.** A wrong path named a copy of the data directory that had every commit, and an older snapshot. A start on it failed in a sync. With the path corrected,
the validator entered standby: "archive locks has 0 entries, expected at least 2". Nothing is lost, because the copy is intact and starts without a recovery.

**Cause.** The copy matches the watermark, so it is a valid log. A start truncates the archives to its snapshot, and the original's newer snapshot needs more entries.

**A fix was tried, and reverted.** The start cannot know of the other directory, so every start kept the intact entries after its snapshot, and the replay overwrote them. That assumed
that a replay writes the same bytes, which holds only for records: archiving a lock, relocating it and padding have no log entry, and a replay postpones conflicts. A model that reviewed
the fix found two faults on real processes:

- A regression. An interrupted replay of 2,245 proofs left other transfers, with valid checksums, in up to 570 of the 4,591 lock entries that the original's snapshot counts. The original then passed
  `validator check` and started. `interrupted_start_on_a_copy_never_changes_lock_entries_that_the_original_accepts` now guards against that.
- The symptom remained with any archived lock after the copy's snapshot, because the start removed it before its last syncs. The fix's tests had no archived lock.

**Not tried.** Buffering the replay's lock entries, and truncating the lock archive just before the first commit. Retaining the archives at every start would copy their last segments.

**The simulator** already kept a directory on which a start had completed without a recovery. It now also keeps an intact copy on which a start has failed, and requires that
the next start needs no recovery. A reviewer found that exemption wider than the bug, so it applies only if an archive is now too short for the original.

**Expected failure.** `known_issue_interrupted_start_on_a_copy_with_an_older_snapshot_excludes_the_original`.
