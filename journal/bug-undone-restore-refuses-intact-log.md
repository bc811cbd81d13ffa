# The undo of a restore does not return the intact log

**Found by** a model that reviewed the validator. Open; a regression from 0.3.0.

**Symptom.** Restore a backup with more records than the log (one from before a recovery from a checkpoint), start, and undo the restore. The validator refuses its intact log and needs a recovery.

**Cause.** The start links the restored archives as `retained.*`. `Disks::count_original_records` prefers them, and their count is applied to the original files.

**Fix.** None was tried. One candidate is to ignore retained archives that have `archive.rebuilt` while the present ones lack it. It must not let a rolled-back log return.

**Test.** `known_issue_undo_of_a_longer_restore_after_a_start`.
