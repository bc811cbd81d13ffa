# A signed transfer hid a device's proposal from a cancellation

**Found by** a model that reviewed the [fix for open transfers](open-transfer-hides-newer-copy.md).

**Symptom.** A wallet without a number, with an unsent, signed transfer, cancelled a key that a device had proposed. Any device could then pay it.

**Cause.** A signed transfer let the check skip the proposals. That holds only for a device, whose transfer a ballot has chosen.

**Fix.** A wallet without a number reads the proposals in that state too. It separately remembers that a quorum showed the slot without an unknown lock,
so that it can still cancel behind its own pruned transfer.

**Failed attempt.** A first version never ended its check in three tests, and failed `checked_wallet_cancels_behind_its_own_pruned_transfer`.

**Tests.** `wallet_with_a_signed_transfer_cancels_no_payment_that_a_device_has_proposed`, which was the expected failure, and
`wallet_with_a_signed_transfer_cancels_and_queries_again_before_its_submission`.

**Cost.** Such a cancellation needs one more signed request, or waits for four attempts if validators answer no proposal.
