# An indexer's outage made a cancellation indeterminate

The known issues of release 0.5.0 listed it.

**Symptom.** A reopened wallet had a signed transfer that was final and pruned, and cancelled the next payment while the indexer was down. The call gave `indeterminate` for a payment that was never made.

**Cause.** The first failed lookup counted as another copy's transfer, and the result is stored. But the account was only one slot ahead, which the wallet's own transfer explains.

**Fix.** In that case the check stays open: the call gives `unavailable`, and the payment is cancelled once an indexer answers.

**Test.** `reopened_wallet_cancels_behind_its_own_pruned_transfer_after_an_indexer_outage`. The test of a backup in the same state now expects `unavailable` during the outage, and `indeterminate` after it.

**Cost.** The payment keeps its key during the outage.

## What remains

If no indexer retains the certificate, the wallet stops, and the payment ends as `indeterminate` (`known_issue_reopened_wallet_cannot_cancel_behind_its_own_pruned_transfer`). That is the true answer: the store and every
reply are the same as if another device had won the slot and paid the key. After another device's closed slot, stored payments are now [blocked](open-copy-makes-a-cancelled-payment.md) instead.
