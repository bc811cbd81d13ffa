# A copy replaced an archive file, and later records were lost

**Found by** a model that reviewed [the check for vanished files](bug-votes-into-deleted-files.md), on real processes. 0.3.0 has it too.

**How it showed.** The archive files of two running validators of four were deleted, and identical copies were put back. `/ready` returned to 200, records went to the
deleted files, and snapshots counted them. After a restart, both needed a recovery, and payments got `no_quorum`.

**Cause.** Only the log and the watermark were compared with their open files. For the archives, a file of the right name sufficed.

**Open.** `/ready` and the runbook now ask for the original file. `known_issue_archive_file_that_a_copy_replaces_is_not_detected` shows it.
