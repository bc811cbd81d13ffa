# A superseded proposal made a cancellation indeterminate

**Found by** a model that reviewed [the fix](open-transfer-hides-newer-copy.md) that caused it.

**Symptom.** A quorum had accepted a device's proposal, and one validator still had another device's. After its next opening, the first device
answered `indeterminate` to a cancellation.

**Cause.** A report has only the id of a lower proposal, so the check took it for a copy's, although it could no longer be chosen.

**Fix.** The check ignores the ballots below one that a quorum has accepted.

**Test.** `proposal_below_a_chosen_one_does_not_prevent_a_cancellation`.

**Cost.** None.

**Not fixed.** While no quorum has accepted either proposal, the answer stays `indeterminate`:
`known_issue_two_unchosen_proposals_make_a_cancellation_indeterminate`. We tried to trust the device number in the lower ballot. But a device repeats
whatever transfer it finds, so the wallet then cancelled a copy's payment, which was made afterwards:
`device_cancels_no_payment_of_a_copy_that_another_device_has_proposed_again`. Only the lower transfer tells the two cases apart, and no gateway route returns it.
