# A signer's outage deleted a reopened wallet's queue

**Found by** a model that reviewed the wallet fixes.

A signer raised errors for 3 s, and 5,000 stored payments vanished without a report. Each error ended the payments of its transfer, and
those from an earlier opening had no caller that could learn of it.

**Fix.** Those payments stay, and the wallet retries with a backoff and names the cause. A payment of this opening still fails to its caller.
Test: `signer_error_keeps_the_payments_of_an_earlier_opening`.

**Cost.** While a signer keeps refusing, the earlier payments stay until it signs or they are cancelled.
