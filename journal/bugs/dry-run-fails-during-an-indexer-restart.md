# A device's dry run failed during an indexer restart

**Found by** a model that reviewed [an earlier fix](dry-run-on-a-device-backup.md). A current device exited with code 9 after 0.2 s, despite a `--timeout` of 30 s.

**Cause.** The check for copies ends after four attempts, a limit that is meant for cancellations.

**Fix.** A dry run that needs the unfetched transfers repeats the check until `--timeout`. Cancellations are unchanged.
Test: `dry_run_of_a_device_retries_a_failing_indexer`.

**Cost.** A lasting outage is reported only after `--timeout` and the rest of the last check.
