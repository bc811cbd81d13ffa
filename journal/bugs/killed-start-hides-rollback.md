# A start that was killed during its replay hid a later rollback

**Found by** a model that reviewed the storage. 0.3.0 has it too.

**Symptom.** An ordinary start is stopped during its replay, and the data directory and the watermark are then rolled back. `validator check` passed, and the validator voted twice in one incarnation.

**Cause.** Only the archived records that a log lacks show such a rollback. Each start truncates the archives to the snapshot, and the replay appends those records again.

**Fix.** The start first stores the length in `archive.truncated`, and removes that file after the replay. Until then it counts as the archive's length, so each check has the same result as before the truncation.
`archive.rebuilt` was not reused, because its presence also makes the next start copy archive files, and tells restored archives from the originals.

**Test.** `archives_show_a_rollback_that_follows_any_step_of_an_ordinary_start`.

**Cost.** Three syncs in each start that has records after its snapshot.

## A full archive disk

**Cause.** Without room for the file, the start continued without it, because a validator must start on a full disk in order to prune. With room for the file but not for the whole replay, it removed the file too early.

**Fix.** One of these always holds the length:

| state at the start | evidence | until |
| --- | --- | --- |
| At least 1 MiB is free | `archive.truncated` | its records are written and synced, or else the next start |
| Less is free, or that write fails | the record indexes, which are overwritten instead of truncated | always |
| A restore or a recovery has written the archives | `archive.rebuilt` | the log is complete |

**Rejected.** Keeping the indexes at every start: a partial write to an unreadable block fails, whereas a truncation frees that block. An empty file with the count in its name: a full file system may refuse that too.

**Tests.** `archives_show_a_rollback_that_follows_any_step_of_a_start_on_a_full_archive_disk` and `kept_indexes_count_every_entry_after_a_power_loss_at_any_step_of_a_replay`.

## A power loss after the start

**Found by** a model that fixed the above, from a reviewer's lead, on in-memory disks.

**Cause.** The marker's removal was durable before the replayed records were.

**Fix.** The start syncs the record archive first. Test: `archives_show_a_rollback_that_follows_a_power_loss_during_or_after_a_start`.

**Cost.** Each start waits until the records after its snapshot are written to the device.
