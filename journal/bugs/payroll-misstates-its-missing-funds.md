# A payroll without enough funds gave untrue advice, a wrong exit code and a wrong balance

**Found by** a model that tested the fix in `payroll-hides-its-paid-rows.md`. No row was paid twice.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| The error advised `--only-new-rows`, which skipped an unpaid row. It also named `--results` when that was not given. | That option skips every address with a paid row. | The error has no advice. The guide says which rows need `wallet pay`. | `payroll_reports_the_rows_that_it_has_paid_before_its_funds_ran_out` |
| A command paid its queued rows, lacked funds for a new one, and exited with 5 and "nothing was signed". | Only a row that the wallet had refused changed the exit code. | Any lack of funds after a paid row exits with 1. | `payroll_that_pays_its_queued_rows_but_no_new_row_exits_with_1` |
| A dry run stated one row's amount, and a balance that the account never had. | It subtracted each unfinished payment from the balance. | It compares the total with the account's balance, and states the share of payments that are not in the file. | `dry_run_states_the_total_of_all_rows_and_the_account_balance`, `dry_run_reserves_the_funds_of_unfinished_payments` |
| A dry run passed, and the real run lacked the opening fees. | Only unpaid rows had a fee quote. | Unfinished payments have one too. | `dry_run_counts_one_opening_fee_for_each_recipient_of_queued_rows` |

Each test failed without the fix. The same rows are paid as before.
`resumed_row_is_reported_as_paid_although_the_new_rows_lack_funds` expected the wrong exit code 5, and now expects 1.

**Not attempted.** A repeated command could pay the refused rows of a paid address. That would change which rows are paid, and a file does not say whether a row replaces a paid one.

**Elsewhere.** A real run that pays no row states the proven balance, with the total of its new rows or the amount of its first refused row.

**Cost.** A dry run reads the unknown recipients of unfinished payments, 1,024 in each request.
