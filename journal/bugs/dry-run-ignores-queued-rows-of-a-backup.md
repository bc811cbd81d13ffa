# Without an indexer, a backup's dry run reported a paid row as unfinished

**Found by** a model that reviewed [an earlier fix](dry-run-on-a-device-backup.md). A device's outdated backup held the row in its queue, and exited with code 0 instead of 9.

**Cause.** Unfetched transfers failed a dry run only if a row was unpaid.

**Fix.** Unfinished rows count too, even with `--allow-repeat`. Test: `dry_run_of_a_device_needs_an_indexer_for_queued_rows`.

**Cost.** Without an indexer, a current device with queued rows cannot be told from a backup, so it also exits with code 9.
