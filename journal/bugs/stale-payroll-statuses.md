# Commands reported a payment's earlier status

**Found by** a model that tested the clients.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| After a failed sync, the results file said `unpaid` for a row that `resume` paid | An error of the commit counted as no commit, but the next opening can find it. | Those rows are `indeterminate`, and the error says to run the command again. | `row_that_is_unpaid_after_a_failed_sync_is_not_paid_later` |
| Rows that the command had made final were `unfinished` if it then failed | It took their handles only with the new rows, and read none after a timeout. | It takes them first, and records every result that has arrived before it exits. | `resumed_row_is_reported_as_paid_although_the_new_rows_lack_funds` |
| `pay` with a final payment's key exited with 6 | It returned the timeout of another payment. | It then reads its own result, and warns of the others. | `final_payment_is_repeated_although_another_is_unfinished` |

**Cost.** A row is also `indeterminate` if the failed commit has left nothing. `unfinished` would promise that `resume` pays it.
