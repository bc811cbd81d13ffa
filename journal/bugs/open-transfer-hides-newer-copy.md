# A backup's open transfer hid a payment of its newer copy

**Found by** a model that reviewed the [fixes for used slots](backup-ignores-used-slots.md).

**Cause.** The wallet assumed that its open transfer would get its slot.

| symptom | fix | test |
| --- | --- | --- |
| A device with an unaccepted proposal cancelled a key that its replacement had proposed. A third device then paid it. | Only a signed transfer lets the check skip the proposals. Each accepted one must be the stored proposal or another device's. | `device_with_a_proposal_cancels_no_payment_that_its_newer_copy_has_proposed` |
| A backup with an unsent, signed transfer answered `not_sent` for a key that its newer copy had paid in that slot. Its submissions were dropped, and the indexer was down. | Any unfetched slot that was used before the opening makes the result `indeterminate`. | `wallet_whose_signed_transfer_lost_its_slot_does_not_report_not_sent` |

**Cost.** A device with a proposal needs one more request to cancel. If validators do not answer it, a payment from before the opening is `indeterminate`.
An only copy that reopens behind its own certified transfer gets `indeterminate` instead of `not_sent` until it has fetched that certificate.
The key stays free, so it can repeat the call.

A model that reviewed this fix found [a regression](superseded-proposal-prevents-a-cancellation.md) and [a gap](signed-transfer-hides-a-proposal.md).
