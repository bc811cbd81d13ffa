# A payroll paid some rows and said that nothing was signed

**Found by** a model that tested the clients. Release 0.3.0 has each of these bugs too.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| Another device paid during the prompt. The payroll paid one of two rows. | The funds were checked only before the prompt. | They are checked again after it. | `payroll_checks_its_funds_again_after_the_prompt` |
| It then exited with 5 and "nothing was signed". | It returned the refused row's error. | Any error states the rows that the command has paid. Queued rows that lack funds beside paid ones give exit code 1. | `payroll_reports_the_rows_that_it_has_paid_before_its_funds_ran_out` |
| A dry run passed although queued rows lacked funds. | It skipped each unfinished payment that exceeded the balance. | It fails if that is a row of the file. | The same |
| An outdated copy with an unfinished payment passed a dry run. | It took one later transfer for its own. | Every wallet fetches a later transfer, as devices did. | `dry_run_of_an_outdated_copy_with_an_unfinished_payment_needs_a_restore` |
| A piped file failed with `--results`. | A pipe has no canonical path. | Paths are compared only if both have one. | `payroll_from_a_pipe_writes_its_results` |
| A number format that groups digits with U+00A0 was refused. | Formats had a shorter list of separators than texts. | They share the list. | `number_format_can_group_digits_with_any_separator` |

Another device can still spend between the last check and the signature: devices reserve no funds.

**Elsewhere.** `wallet pay` has one payment and no prompt, and `wallet resume` lists each result.

**Cost.** One state query after the prompt, and one in the dry run of a wallet whose account has a later transfer.
