# A validator kept voting into deleted files

**Found by** a model that replayed other systems' incidents.

**Symptom.** After `rm data/*` at one validator and `rm watermark` at another, both voted and stayed ready. Their next restart stopped the network.

**Cause.** Commits use open descriptors, and `fdatasync` succeeds for an unlinked file.

**Fix.** Once a second, the validator checks the names of the files that a restart needs, the link counts of the open segment and watermark, and the inodes of its directories.
Any loss fails `/ready` and raises an alert. A lost log or watermark also stops votes and certificates, and a lost snapshot is written again.

Aborting was rejected: if f + 1 operators make the same slip, their state exists only in memory, and an abort would end the network. For the same reason such a validator still
reports to recoveries. Forgetting that announcement is the same as losing the disk just after the report, [unless the watermark is lost too](report-into-deleted-files.md). It answers `GetStatus` with the phase `standby`, so the protocol is unchanged.

**Tests.** `validators_whose_files_are_deleted_stop_voting_and_recover_one_after_another`, `validator_is_not_ready_while_a_file_or_a_directory_is_moved_away`,
`validator_does_not_vote_after_its_log_segment_is_replaced_by_a_copy` and `deleted_snapshot_is_written_again`.

**Cost.** Four directory listings per second. Votes continue for up to two seconds after a deletion; the recovery fences them like those before it.

## Found in a review of the fix

A model that reviewed the storage fixes showed this on real processes.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| `rm -r data` aborted the validator. | A deleted directory takes no new file, and only `ENOSPC` was tolerated. | Archives, snapshots and the allocator treat `ENOENT` like a full disk. The log continues in its open segment. No lock is archived while the log is lost. | `validators_whose_directories_are_deleted_recover_one_after_another`, `commits_continue_in_the_open_segment_after_the_next_one_is_deleted` |
| With several deleted archive segments, a peer's recovery never ended. | Only the last file that was read stayed open. | The newest 32 segments stay open, and are read if their names are missing. | `newest_segments_stay_readable_after_their_deletion` |
| Votes went into a segment that was moved aside and replaced by a copy. | Its link count was still 1. | The open file's device and inode are compared with those of its name. | `file_that_is_moved_aside_and_replaced_by_a_copy_is_lost` |

**Cost.** Up to 64 descriptors for each archive, within the reserve for files.

**A segment that starts after the deletion.** Its entries stayed buffered, so the validator counted as full and signed no report. One such segment of each archive
now stays in memory, which costs up to its size (`deleted_directory_takes_one_more_segment_in_memory`).

**Still open.** An older deleted segment is unreadable (`known_issue_older_deleted_segments_are_unreadable`). Only an open descriptor or a mapping keeps a deleted file,
and an unpruned archive has any number of segments, so every bound has this case. Mappings would also turn a read error into `SIGBUS`, and `rm -r` removes hard links too.
A recovery needs such a segment only if no checkpoint covers it, and more than f validators have lost files at once.
