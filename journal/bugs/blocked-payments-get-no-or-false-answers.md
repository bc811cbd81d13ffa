# Payments behind a missing transfer got no answer, or a false one

**Found by** a model that reviewed the wallet fixes.

The fixes for deleted payments and for false errors had caused all four.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| `pay` without a timeout never returned if no indexer had a certificate. | The payment was kept, and its caller was not told. | The call returns `Indeterminate`, and the payment stays. | `new_payment_behind_a_missing_transfer_gets_an_answer_and_is_kept` |
| A payment that a snapshot of the open store had made ended as `NeedsRestore`. | Only copies of a closed store were considered. | It ends as `Indeterminate`, with a free key. | `payment_that_a_snapshot_of_the_open_store_has_made_is_indeterminate` |
| A blocked payment that a newer copy had made ended as `Cancelled`. | Cancellation ignored the block. | It ends as `Indeterminate`, and `wallet cancel` exits with 9. | `cancelled_blocked_payment_is_indeterminate_and_unblocks_the_confirmed_ones` |
| Confirming some keys and then cancelling the others left the queue blocked. | Likewise. | Cancellation checks the block again. | The same |

`backup_of_a_device_repeats_nothing` had been given a deadline, which hid the first. It has its original form again.
Ending such a payment with `PossibleRepeat` was rejected, because an unsigned answer would again delete a stored payment.

**Cost.** A new stored payment of an outdated copy is `Indeterminate` even if no copy has made it. Its key works after the restore.
