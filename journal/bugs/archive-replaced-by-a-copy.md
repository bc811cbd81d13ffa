# A copy replaced an archive file, and later records were lost

**Found by** a model that reviewed [the check for vanished files](votes-into-deleted-files.md), on real processes. 0.3.0 has it too.

**How it showed.** The archive files of two running validators of four were deleted, and identical copies were put back. `/ready` returned to 200, records went to the
deleted files, and snapshots counted them. After a restart, both needed a recovery, and payments got `no_quorum`.

**Cause.** Only the log and the watermark were compared with their open files. For the archives, a file of the right name sufficed.

**Fix.** Every second, and before a snapshot completes, the open files of each archive's newest 32 segments are compared with their names. A mismatch fails `/ready`
and abandons the snapshot, until the original is back or the validator restarts. The restart replays the missing entries from the log.

**Limits, by reading.** A copy that lacks entries of the last snapshot still costs a recovery, as a deleted file does. That includes a snapshot that completed while the file
was missing. Older segments are not compared. So `/ready` and the runbook ask for the original file.

**A mistake on the way.** Pruning itself replaces the first index file, so pruned segments must be left out.

**Review.** A model that tested the fix saw no false report during pruning, repairs, checkpoint installations or 16 random faults. It did not test file systems with
unstable inode numbers. An identical copy of a completed segment also counts as replaced.

**A bug in that fix.** The next installation of a checkpoint could not complete its snapshot, and aborted the process without naming the file. A validator now
neither starts a download nor installs one while a file is replaced (`no_checkpoint_is_installed_while_a_copy_replaces_an_archive_file`). A replacement during the
snapshot itself still ends the process, with the name: the installed state is then only in memory, and the restart is the repair.

**Test.** `archive_file_that_a_copy_replaces_is_reported_and_a_restart_restores_its_entries`.

**Cost.** Up to 128 `open` and 256 `stat` calls a second, off the commit path. While a file is replaced, the log grows, and a validator that needs a checkpoint stays behind.

## A copy that lacks entries of the last snapshot

It still cost a recovery, as did a deleted file.

**A fix was tried, and reverted.** The running validator appended the missing bytes from its open file to a copy that was a prefix of it and had one link. That covered only the newest 32 segments.
A model that reviewed it found two regressions on real processes:

- A current copy that was still being written in append mode got the same bytes twice, so the restart needed a recovery. Waiting for a constant length would only narrow that window.
- If the name was a symbolic link to a backup's file, the validator appended to the backup.

**The fix** writes to no file of the operator. The validator copies its open file under a temporary name, keeps the replacement as `discarded.N.superseded.*`, and renames the copy. It does the same for a file without
any link, but not for one that was only moved. The writer keeps the original, and starts a new segment. Until then the copy can fall behind, so one with another length counts as replaced, and is made again.

The first version missed the header of an empty or a pruned archive, which belongs to no segment. A run on processes showed that: with all `archive.*` deleted, `archive.locks.index` stayed missing.

On processes, with all archive files replaced by old copies or deleted during payments, `/ready` returns and the restart needs no recovery. Before, `validator check` failed.
The tests are `archive_file_that_is_deleted_or_replaced_by_an_old_copy_is_restored`, which replaces the expected failure, and two in the storage crate's `archive.rs`.

It costs the space of one copy for each file, while the original stays open. Segments beyond the newest 32, a deleted directory, and a file that is overwritten in place are not covered.

A model that tested this fix deleted `archive.locks.index` within a second of a start, and it stayed missing in 3 of 3 runs: only the first periodic check opened the head, whose link count tells a deletion from a move.
The archive now opens it at its start (`head_that_is_deleted_before_the_first_check_is_restored`).
An outdated copy of a pruned archive's head still goes unnoticed, and the next start needs a recovery, in 3 of 3 runs: any file under that name is accepted
(`known_issue_head_from_before_the_last_pruning_is_not_restored`).
