# A start that has noticed a rollback still votes twice

**Found by** a model that reviewed the storage fixes, on real processes. 0.3.0 votes twice too.

**How it showed.** The data and key directories were rolled back, and the archives were current. The start logged `the archives have records that the log lacks`, became
active in its old incarnation, and voted for a second transfer of a slot.

**Cause.** `LedgerStore::load` only kept those records as `discarded.*`. The watermark alone decided on a recovery, and it matched the log.

**Fix.** The read-only check at each start, and `validator check`, compare the length of the record archive with the log. A longer archive leads to the standby and a recovery from genesis,
like any archive that does not fit. It may also be another validator's, on a wrong path, so the log is retained and returns with the right one. During the recovery the check
uses the retained archive, or any restart would have resumed the old log beside the rebuilt one.

The rule needs an archive that is never ahead of an intact log. A replay broke that: it archived the records of the last frame before it synced that frame. After a kill and a power loss, the
validator would have needed a recovery. Those records are now appended after the sync.

**Rejected.** Setting `is_recovering` in the log: a wrong `archive_directory` at f + 1 validators would end the network.

**Tests.** `rollback_that_only_the_archives_show_needs_a_recovery_after_a_kill_at_any_step`, `log_returns_from_a_recovery_on_the_longer_archives_of_another_validator` and
`power_loss_during_the_replay_of_an_unsynced_frame_is_no_rollback`.

**Cost.** The check decodes the log's entries once more. A longer foreign archive now causes a standby, where a validator without a snapshot used to rebuild its own.

**Limit.** A rollback across no record is still [that of a whole machine](limits-of-the-fault-model.md). The lock archive's length shows nothing, because a replay need not reproduce it.

## Found in a review of the fix

A model that reviewed the recovery fixes showed the first two rows on real processes. The other two were its leads, and were reproduced on in-memory disks.

| symptom | cause | test |
| --- | --- | --- |
| After the archive directory had lost `retained.*` or was empty, the rolled-back log returned and voted twice. | Only the retained archive showed the rollback. | `rolled_back_log_does_not_return_after_the_retained_archives_are_lost` |
| After the runbook's archive move during a recovery, an intact log did not return. | The command left `retained.*` behind, so the rebuilt archive counted as the original. | `log_returns_to_longer_rebuilt_archives_that_were_moved_without_the_retained_files` |
| With a corrupt `retained.archives`, the rolled-back log returned. | As in the first row. | As in the first row |
| A power loss at the end of a recovery caused another. | The start had removed archive segments without a sync of the directory, and they came back. | `power_loss_at_the_end_of_a_recovery_restores_no_removed_archive_segment` |

**Fix.** Before a recovery modifies an archive directory, it writes the original length to `archive.rebuilt`, which the check then uses. A copy beside the key passes the maximum on to
each later directory. It applies only beside a rebuilt archive, so the log still returns to its own archives after any series of wrong paths:
`log_returns_after_longer_archives_and_an_interrupted_start_on_any_wrong_directories`. Every start syncs the archive directory. The runbook's command also moves
`retained.archive*`, which a misplaced log needs, and the standby's message says why a retained log cannot return.

**Rejected.** A flag beside `retained.log`: a start on an empty data directory would miss it, and it leaves the second row open.

**Cost.** Two small files at the start of a recovery. A validator that has lost its own archives, and has also started on a longer foreign one, must complete its recovery.

**Limit.** A marker that the device cannot read fails the start with its path. Treating it as absent would let a transient error hide a rollback.

## A restore hid the rollback

**Found by** a model that reviewed that fix, on real processes.

**Symptom.** A start had noticed the rollback. After `validator restore` of an older backup, the rolled-back log resumed in its old incarnation, and voted for a second transfer.
Either the archive volume was lost before the restore, or the start had only reached the standby and the old data directory came back later.

**Cause.** Only a start wrote `archive.rebuilt`, so the restored archives counted as the log's own, and they fit it.

**Fix.** A restore writes both markers, after it has verified the backup and before it renames a file. The count includes the backup's records, or the marker would hide
a rollback that only a newer backup shows. An earlier marker is copied to `discarded.N.*`, because the runbook's undo removes `archive.*`.

**Tests.** `rolled_back_log_does_not_return_after_any_step_of_a_restore`, `restored_archives_show_the_rollback_of_a_log_whose_own_are_lost` and
`rolled_back_log_does_not_return_after_the_second_of_two_restores_is_undone` failed before. `intact_log_returns_beside_restored_archives` passes as it did.

**Cost.** A restore reads the watermark, and writes a small file beside it. The backup's count is [now added last](interrupted-restore-refuses-intact-log.md).

**Limit.** Old archives that an operator copies back by hand complete [a rollback of the whole machine](limits-of-the-fault-model.md). The files then equal those
after a start on another validator's longer archives and a corrected path, where the log must return.
