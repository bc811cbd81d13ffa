# A cursor got 410 although no credit after it had expired

**Symptom.** A model that tested release 0.5.0 stopped `webhooks` for longer than the retention, while nobody paid the merchant. No later payment was delivered.

**Cause.** The indexer tested whether the account had any expired credit. It also could not recognize its own cursor, because the chain hash had expired with the records.

**Fix.** Each account's gap has the position of its newest expired credit. A cursor names the run of the indexer that has issued it, in half of the bytes of the chain hash, and the log keeps the length at which each of its last
1,000 runs started. The cursor's time is too coarse for this, because marks are thinned to an eighth of their age. A store's id would be wrong after the restore of a backup.

**Test.** `cursor_after_the_last_credit_outlasts_the_retention` and `session_of_a_restored_backup_ends_with_the_records_of_that_backup`.

**Cost.** 8 bytes of memory for each account with a gap. A credit that has expired before the upgrade has no position, so its account keeps the earlier rule until its next credit expires.
