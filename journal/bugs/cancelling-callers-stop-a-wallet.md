# After one outage, a wallet whose callers cancel on a timeout never pays again

**Found by** a model that added cancellations to the open-loop test of the wallet, and then confirmed on processes.

**Symptom.** One Python wallet gets 50 payments per second, and each caller cancels its payment if that is unfinished after 5 s. There are four validators.

| round trip | outage | payments of the next 30 s |
| --- | --- | --- |
| 100 ms | 1 s | 809 final, 6 unfinished |
| 100 ms | 7 s | **None final,** 602 cancelled, 165 unfinished |
| 20 ms | 7 s | 619 final, 104 cancelled, 3 unfinished |

**Cause.** Each transfer starts with the oldest payment, whose cancellation revokes the slot for all others. [The margin](busy-wallet-never-pays-again.md) that ends this loop for expiry times does not know a caller's timeout.

**Test.** `known_issue_payments_that_their_callers_cancel_never_resume`.
