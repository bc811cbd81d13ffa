# A cancelled order was paid

**Found by** a model that reviewed [the previous fix](bug-cancellation-before-its-check.md) on real processes.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| After an offline cancellation, the documented retry after `indeterminate` paid | The key was free. | The result is `cancelled` again, as in 0.3.0. | `only_copy_cancels_offline_before_and_after_a_restart` |
| A wallet that stopped during the check paid after its opening | The request was only in memory. | Each payment's entry gets the status `Cancelling` first, and an opening resumes the check. | `cancellation_that_a_crash_interrupts_continues_after_the_opening` |
| After `restore_unconfirmed`, the only copy got `indeterminate` | A stopped wallet counted as outdated. | It runs the check. | `unconfirmed_restore_does_not_change_the_result_of_a_cancellation` |
| A `wallet cancel --all` with exit code 9 did not name its rows | Only a success printed them. | It prints each. | `backup_reports_no_paid_row_as_cancelled` |
| Each step of a check reread all cancelled keys | The dispatcher prefetched queued keys too. | It skips them. | None: only the duration differs. |

**Cost.** A cancellation that needs a check writes each payment's entry once more. The store has a new status.

**Failed attempt.** We first kept `indeterminate` offline, and held the key until `forget_failed`. That stopped the payment, but a wallet's only copy still
could not cancel during an outage, or get `cancelled` afterwards. We undid both rules.

**Not fixed.** So an offline backup again reports a paid row as `cancelled`: `known_issue_offline_backup_cancels_a_paid_row`. Its store and inputs equal
those of an only copy, so no rule can answer both correctly. An interrupted `wallet cancel` commits nothing, so run it again.

**Open.** A model that reviewed this found that a numbered backup also reports `cancelled` if its gateway fails only `/v1/proposals`, because that counts as offline. No fix was tried.
