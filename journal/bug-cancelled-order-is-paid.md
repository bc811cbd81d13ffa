# A cancelled order was paid

**Found by** a model that reviewed [the previous fix](bug-cancellation-before-its-check.md) on real processes.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| After an offline cancellation, the documented retry after `indeterminate` paid | The key was free. | It stays used until `forget_failed`. | `retry_after_an_offline_cancellation_pays_only_after_forget_failed` |
| A wallet that stopped during the check paid after its opening | The request was only in memory. | Each payment's entry gets the status `Cancelling` first, and an opening resumes the check. | `cancellation_that_a_crash_interrupts_continues_after_the_opening` |
| After `restore_unconfirmed`, the only copy got `indeterminate` | A stopped wallet counted as outdated. | It runs the check. | `unconfirmed_restore_does_not_change_the_result_of_a_cancellation` |
| An offline `wallet cancel --all` did not name its rows | Only a success printed them. | It prints each. | `offline_backup_reports_no_paid_row_as_cancelled` |
| Each step of a check reread all cancelled keys | The dispatcher prefetched queued keys too. | It skips them. | None: only the duration differs. |

**Cost.** A cancellation that needs a check writes each payment's entry once more. The store has a new status and a new failure cause.

**Not fixed.** Repeating an offline cancellation online still returns `indeterminate`: a restore may have adopted another copy's transfers meanwhile,
and the store does not record that. An interrupted `wallet cancel` commits nothing, so run it again.
