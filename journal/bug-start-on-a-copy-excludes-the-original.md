# A start on a copy of the data directory excludes the original (open)

**Found by** the simulator's seed 1863, after another fix had changed its schedule. A model that reviewed it reproduced it on real processes, also with 0.3.0.

**Symptom.** A wrong path named a copy of the data directory that had every commit, and an older snapshot. A start on it failed in a sync. With the path corrected,
the validator entered standby: "archive locks has 0 entries, expected at least 2". Nothing is lost, because the copy is intact and starts without a recovery.

**Cause.** The copy matches the watermark, so it is a valid log. A start truncates the archives to its snapshot, and the original's newer snapshot needs more entries.

**No fix was tried.** The start cannot know of the other directory, so it would have to retain the truncated entries at every start.

**The simulator** already kept a directory on which a start had completed without a recovery. It now also keeps an intact copy on which a start has failed, and requires that
the next start needs no recovery. A reviewer found that exemption wider than the bug, so it applies only if an archive is now too short for the original.

**Expected failure.** `known_issue_interrupted_start_on_a_copy_with_an_older_snapshot_excludes_the_original`.
