# The undo of a restore does not return the intact log

**Found by** a model that reviewed the validator. A regression from 0.3.0.

**Symptom.** Restore a backup with more records than the log (one from before a recovery from a checkpoint), start, and undo the restore. The validator refuses its intact log and needs a recovery.

**Cause.** The start links the restored archives as `retained.*`. `Disks::count_original_records` prefers them, and their count is applied to the original files.

**Fix.** If the retained archives have a marker and the present ones have none, the present ones are the originals, and their own length applies to them.
That is the verdict of an undo without a start.

**Tests.** `intact_log_returns_if_a_longer_restore_is_undone_after_a_start`, and `rolled_back_log_does_not_return_after_a_restore_and_a_start` for the opposite case.

## Found in a review of the fix

A model that reviewed it showed three more cases on real processes. In each, the intact log needed a recovery.

| case | cause | fix | test |
| --- | --- | --- | --- |
| A start with a wrong `data_directory` follows the undo | The restored archives stayed the retained ones, so that start discarded the originals | It retains the originals instead | `intact_log_returns_after_an_undone_restore_and_any_step_of_a_start_on_a_wrong_directory` |
| 0.3.0 restores the backup, and this release starts | The restored archives had no marker | A start beside `log.restored` marks them before it retains them | `intact_log_returns_if_a_longer_restore_of_0_3_is_undone_after_an_upgraded_start` |
| 0.3.0 restores and starts, and this release starts after the undo | Neither archives have a marker | Open | `known_issue_undo_of_a_longer_restore_after_a_start_of_0_3` |

The last case has the same files as a rolled-back log beside archives that a recovery of 0.3.0 has rebuilt. Only the retained archives show that rollback, so a rule that ignores them
lets that log vote twice. An operator who has undone a restore can delete `retained.*`, and the log then returns.

## A restore into a wrong archive directory

**Found by** a model that reviewed the storage. A regression of the fix for the second case.

**Symptom.** A longer backup is restored with a wrong `archive_directory`. After a start on the right one and an undo, the intact log needed a recovery.

**Cause.** Beside `log.restored`, the start took the original archives for restored ones, and retained them with the backup's count from `original-record-count`.

**Fix.** Archives that are shorter than that count are retained without a marker. Test: `intact_log_returns_if_a_longer_restore_into_a_wrong_archive_directory_is_undone`.

## Repeated, killed and misdirected restores

A model that reviewed the storage found these with random operations on real processes, except the third row, which a new test showed. In each, the validator needed a recovery.

| operations before the undo | cause | fix | test |
| --- | --- | --- | --- |
| A longer restore, its undo, and a second restore that is killed before `log.restored` | `original-record-count` keeps the backup's count, and applies beside `archive.rebuilt`. The second restore wrote that marker beside the originals | It is written only after `log.restored`. Until then, `archive.truncated` holds the originals' own length | `intact_log_returns_if_a_second_restore_is_undone_after_any_step` |
| A restore that is killed before `log.restored`, and a start (0.3.0 too) | The start discarded the remaining originals under another `discarded.N` | `discarded.N.restore.pending` marks that state, and the next start or restore reverts the renames | `restore_that_stops_before_its_marker_is_undone_by_interrupted_starts_or_another_restore` |
| A restore that is killed while it copies, and a start | The start discarded `log.restored`, so the undo left the recovery's files | `Log::reset` keeps that marker | `intact_log_returns_if_a_restore_is_undone_after_any_step_and_a_start` |
| A start and a restore with a wrong `archive_directory`, and a start with the right one | The second start had reinstated the log, and the undo overwrote it with that of the abandoned recovery | `log.restored` names N, and that start renames those files to `discarded.N.superseded.*` | `undo_keeps_a_log_that_has_returned_after_a_restore_on_a_wrong_archive_directory` |

Random operations showed two gaps in the first version of the second fix. It reverted nothing if the restore had used another archive directory, and now reverts each directory that has the marker.
It also freed N, so a later undo put back files that the start had discarded; `discarded.N.superseded.restore` now reserves N.

**Rejected.** Ignoring `original-record-count` beside unmarked archives: after the archives are lost, that count is the only evidence of a rollback.
Completing the renames at the start: with another `archive_directory`, that would discard intact archives.

**Cost.** A restore writes three more small files.

**Limit.** The undo is manual. After a completed recovery it still overwrites the current log, which then needs another recovery.

## A start after the undo reinstated the restored archives

**Found by** a model that tested the fixes above with random operations on real processes. It also shows without them.

**Symptom.** A restore, a start, an undo and a killed start were followed by a killed restore, a start, an undo and a start with a wrong `data_directory`. The intact log then needed a recovery.

**Cause.** The start after the first undo preferred the retained, restored archives to the originals. Their marker survived the kill, so the second undo was not recognized.

**Fix.** After an undo, the present files come first if they are intact. Test: `intact_log_returns_after_a_killed_start_between_two_undone_restores_and_a_wrong_directory`. **Cost.** None.
