# A kill within a commit gave a Python store a new identity

**Found by** the promise checker, in one of two runs: a wallet that was killed at random had cancelled three slots that nobody had asked to cancel. No payment was lost.

**Cause.** The store recorded its file's change time after each commit. A kill before that record made the file look like a copy, so the wallet fenced its own slot.

**Fix.** Before each write, the store records a range of change times that ends 30 s later, and afterwards the exact one. Allowing such cancellations in the checker would have hidden the cost of every kill.
Test: `test_kill_within_a_commit_keeps_the_identity`.

**Cost.** One more unsynced write per commit. A backup that is copied over the same file within 30 s of a killed commit keeps the identity.
