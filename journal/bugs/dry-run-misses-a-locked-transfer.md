# A dry run missed the locked transfer of another copy

**Symptom.** A device's backup ran a payroll while the original's transfer was locked and unapplied. The dry run exited with 0 and the real run with 9, in 3 of 3 trials.

**Cause.** The dry run [looked for copies](dry-run-on-a-device-backup.md) only after the account's sequence had risen. A lock or a proposal does not raise it.

**Fix.** It always runs the check for copies. With unconfirmed rows, it exits with 9 after an unknown transfer, and with 7 if no quorum completes the check.
With another numbered device's locked transfer, both runs exit with 0. Test: `dry_run_of_a_backup_finds_the_locked_transfer_of_its_original`.

**Cost.** The check's reads in each dry run.
