# A cancelled order was paid

**Found by** a model that reviewed [the previous fix](cancellation-before-its-check.md) on real processes.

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

**A regression.** A model that reviewed this found that a numbered backup also reported `cancelled` if its gateway failed only `/v1/proposals`, because that counted as offline.
A device whose check reads a quorum's state now has the status `ProposalsUnread`, and its payments from before the opening end as `indeterminate`:
`numbered_backup_that_cannot_read_proposals_reports_indeterminate`. The cost is that an only copy behind such a gateway gets that result too.

**Refuted.** A resumed cancellation is absent from `list_failed` only if it ends as `cancelled`, like any other: `cancellation_that_a_crash_interrupts_can_be_repeated`.

**Tests.** `known_issue_offline_backup_cancels_a_payment_of_an_earlier_opening` keeps the assertion that the first row's test replaced.

Offline results now [need evidence](../results-need-evidence.md).
