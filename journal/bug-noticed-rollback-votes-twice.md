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

**Limit.** A rollback across no record is still [that of a whole machine](bug-limits-of-the-fault-model.md). The lock archive's length shows nothing, because a replay need not reproduce it.
