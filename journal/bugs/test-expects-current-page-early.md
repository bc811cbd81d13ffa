# A test expected a current page directly after a slow commit

**Found by** repeating the Rust tests at a load average of about 250: `pages_are_not_current_while_a_quorum_of_archives_is_unread`
failed in 1 of 7 runs, with a page that had the payment but was not current.

**Cause.** `is_current` needs the ends of a quorum of archives within the last 10 s. The test waited only for one archive. If its commit
takes longer than that, the lists of the others have expired, so the indexer's answer is right.

**Fix.** The test polls until the history and the feed are current, within the timeout of the wait that this replaces. Every current page
must have the payment, which the test did not check during its wait before.

**Test.** With one sync delayed by 11 s, the old test failed in 5 of 10 runs, and the new one in 0 of 10. Without a delay it passed 100 runs.
