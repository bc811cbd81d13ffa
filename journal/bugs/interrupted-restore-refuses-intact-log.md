# The undo of an interrupted restore did not return the intact log

**Found by** a model that tested the operator's tools, on real processes. A regression from 0.3.0.

**Symptom.** A restore of a backup with more records than the log was killed before it created `log.restored`. After the runbook's undo, the intact log counted as rolled back.

**Cause.** The restore first wrote `archive.rebuilt` with the backup's count, beside the original archives. Without `log.restored`, the undo removes no file.

**Fix.** The first marker has only the originals' count. The backup's is added after the files are restored, where an undo removes the marker.

**Test.** `intact_log_returns_if_a_longer_restore_is_undone_after_a_kill_at_any_step`.

**Cost.** Two more small writes. A restore that is killed before them does not reveal a rollback that only its backup shows.

## 0.3.0 starts after an interrupted restore

**Found by** a model that reviewed the storage.

**Symptom.** A restore by this release is killed, and 0.3.0 starts and recovers from a checkpoint. The upgrade then refused the intact log.

**Cause.** The restore wrote `archive.rebuilt` first and raised the format versions last. 0.3.0 never removes that marker.

**Fix.** The restore also raises them before it writes a marker. Test: `restore_raises_the_versions_before_it_marks_the_archives`.

**Cost.** Earlier releases refuse the files after an interrupted restore too, even if it is undone.

## A restore failed on an unreadable log header

**Found by** a model that reviewed the fix above, which caused it.

**Symptom.** `validator restore` exited with 1 if a read of the old `log.header` gave `EIO`.

**Cause.** `Log::upgrade_format` skipped a missing or corrupt header, but not an unreadable one.

**Fix.** It skips that too. Test: `restore_replaces_an_unreadable_log_header`.
