# A backup succeeded without most commits, and undoing a restore deleted locks

**Found by** two models, which tested the operator's tools and the storage.

**Backup.** After one flipped bit in the log, a backup exited with 0 and had 9 of 395 commits. A damaged frame looks like the end of the log, and nothing
compared that end with the watermark. The backup now reads the watermark first, and fails unless its copy reaches it. During a recovery, or without a watermark,
nothing names the log's end, and the backup has the intact prefix, as a start would.

**Restore.** It discarded and copied one archive after the other. After an interruption, the runbook's "remove `archive.*`" therefore deleted the original lock archive.
Discarding everything first is not enough, because the renames can be interrupted too. The restore now discards everything under one number, then creates `log.restored`, and then copies.
The runbook removes files only if that marker exists.

**Tests.** `backup_of_a_damaged_log_fails_until_the_scrub_has_replaced_that_log` and `restore_is_undone_as_the_runbook_says_after_an_interruption_at_any_step`.

**Cost.** An outdated data directory can no longer be backed up with its newer watermark in place.

A restore from one of the validator's own directories also discarded the backup's files, and then failed. It is now refused first.
