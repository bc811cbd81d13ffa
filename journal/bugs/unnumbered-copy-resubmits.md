# A copy without a device number locked its account

**Found by** a model that reviewed the wallet fixes.

A copy with an unsent transfer was reopened while two of four validators were down, and the others held a second copy's lock. It submitted
after its state query had failed, and so split the validators.

**Fix.** The exemption is deleted: every wallet needs a quorum's replies before each resubmission, also one that stayed open.
Test: `unsent_transfer_is_not_resubmitted_without_the_replies_of_a_quorum`.

**Cost.** After a failed submission, a signed transfer waits while reads fail, or while an external signer cannot sign the query.

Both SDKs' tests of format 1 had relied on a submission to a network without validators. They now compare the whole signed transfer in the migrated store.
