# Two exit codes denied a payment that was made

A model that tested the command line reported both as leads.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| `wallet cancel PAID OTHER` exited with 7 during an outage | The result for the unfinished key replaced that for the final one | Exit code 17 stays, and the message has both | `offline_cancellation_reports_a_final_payment_beside_an_unfinished_one` |
| A payroll paid a queued row, timed out behind another payment, and exited with 14 | Only exit code 5 became 1 after a paid row | 7 and 14 do too | `payroll_that_has_paid_a_row_does_not_exit_as_not_sent` |
