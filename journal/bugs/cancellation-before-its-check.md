# A cancellation took effect before its check

**Found by** a model that reviewed the [check for a newer copy](indeterminate-payment-is-made-later.md). We reproduced the first six rows on real processes.

| symptom | cause | test |
| --- | --- | --- |
| A retry after `timeout` paid, while `cancel_payments` succeeded | The key was free during the check. | `test_retry_during_a_cancellation_is_cancelled_too` |
| After a close or SIGTERM during the check, an unpaid payment stayed `indeterminate` | That was its stored state during the check. | `test_cancellation_that_close_interrupts_can_be_repeated` |
| An online backup reported a paid order as `cancelled` just after an outage | The check counted the wallet's earlier failures. | `failures_before_a_cancellation_do_not_end_its_check` |
| After `wallet cancel`, a `pay` without a key repeated a signed row | The check finished the row, and nothing printed it. | `cancel_finishes_no_signed_payment` |
| `wallet cancel KEY` refused other rows | Its state query refused unfunded payments. | `cancel_refuses_no_other_payment` |
| An offline backup reported a paid row as `cancelled` | No answer counted as no newer copy. | That fix was [undone](cancelled-order-is-paid.md), with the first cost below. |
| A backup without a device number missed a proposal | Only devices read proposals. | `backup_without_a_device_number_finds_a_proposed_payment` |
| A checked wallet got `indeterminate` behind its own pruned transfer | A failed lookup overrode the earlier check. | `checked_wallet_cancels_behind_its_own_pruned_transfer` |

## Fix

The order is reversed. The check only gathers evidence, and the cancellation is one commit after it. So no payment is ever half cancelled, and the
pending keys, their stored failures and their separate waiters are deleted. Letting a retry join those waiters would have fixed only the first row.

The command discards what its check has changed, unless the wallet proves outdated. We rejected listing finished rows as unreported: `payroll`
does not clear that list, so an equal payment weeks later would count as a retry.

Two tests asserted the deleted state: that a key is free during its cancellation, and that a crash leaves `indeterminate`. The first row's test and
`cancellation_that_a_crash_interrupts_can_be_repeated` replace them. They still check that the key can be reused, and that a crash makes no paid row `cancelled`.

**Refuted.** Four attempts suffice for more than four gateways, because an SDK tries every gateway in each. With seven of eight dead, a backup never got `cancelled`.

## Cost

- Without a quorum, cancelling a payment of an earlier opening drops it, but returns `indeterminate` or exit code 9, also in a current wallet.
  Nothing tells that wallet from a backup. In 0.3.0 it succeeded. A direct caller of `WalletMachine::cancel_payments` gets the same unless it runs the check.
- Each cancellation during an outage waits for four attempts, with up to 2 s between them.
- Every wallet's first cancellation in an opening may need one signed proposal request.
- A wallet that stopped during the check made the payments after its next opening, [until the next fix](cancelled-order-is-paid.md).

## Not fixed

- A payment that was stored since the opening is `cancelled` offline, even if the program has also given that order to a newer copy:
  `known_issue_offline_backup_cancels_a_paid_order_that_it_has_just_stored`. That request is never made, as with `not_sent`. Offline, the backup equals a
  current wallet, so the only other answer makes every offline cancellation fail, which `cancellation_ends_the_waiting_call` of 0.3.0 forbids.
- A gateway that drops the proposal query looks like validators of 0.3.0, whose refusal is unsigned, and with which a wallet without a number must cancel:
  `known_issue_backup_without_a_device_number_cancels_if_its_proposal_query_is_dropped`.
- A reopened wallet behind its own pruned transfer gets `indeterminate` while no indexer answers:
  `known_issue_reopened_wallet_cannot_cancel_behind_its_own_pruned_transfer`. If its transfer was never sent, and a copy used the slot for a longer prefix of the
  queue, validators sign the same sequence, and a credit can equalize the balance. Only the certificate tells these apart. A payment that was queued after the signature
  cannot be in that slot, but the store does not record that order, and we did not add it.
  That order is not enough either, because a newer copy may have locked the payment in the following slot, which the wallet does not query. An attempt that trusted
  its own used slot reported such a payment as `cancelled`: `backup_behind_its_own_pruned_transfer_cancels_no_payment_that_is_locked_in_the_next_slot`.

Offline results now [need evidence](../results-need-evidence.md).
