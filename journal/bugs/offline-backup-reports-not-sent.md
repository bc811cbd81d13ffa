# An offline backup reports a paid key as `not_sent`

**Found by** a model that tested the clients. It is fixed only for [an outage of the indexer](backup-ignores-used-slots.md).

**Symptom.** While the validators are unreachable, a backup answers `not_sent` for a key that its newer copy has paid. The backup pays nothing.

**Cause.** Its store and inputs equal those of an only copy, for which that answer is correct.

**Failed attempt.** An expired payment ended as `indeterminate` unless the wallet had checked for other copies. That corrected the backup's answer, but
an only copy that was opened during an outage then asked for a restore after each timeout. Four tests failed, among them
`payment_that_timed_out_unsigned_is_not_made_later` and `device_needs_no_restore_after_an_indexer_outage`. The same rule was
[undone for cancellations](cancelled-order-is-paid.md).

**Test.** `known_issue_offline_backup_reports_a_paid_key_as_not_sent`.

Offline results now [need evidence](../results-need-evidence.md).
