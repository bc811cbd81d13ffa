# After one outage, a wallet whose callers cancel on a timeout never paid again

**Found by** a model that added cancellations to the open-loop test of the wallet, and then confirmed on processes.

**Symptom.** One Python wallet gets 50 payments per second, and each caller cancels its payment if that is unfinished after 5 s. There are four validators.

| round trip | outage | payments of the next 30 s |
| --- | --- | --- |
| 100 ms | 1 s | 809 final, 6 unfinished |
| 100 ms | 7 s | **None final,** 602 cancelled, 165 unfinished |
| 20 ms | 7 s | 619 final, 104 cancelled, 3 unfinished |

**Cause.** Each transfer starts with the oldest payment, whose cancellation revokes the slot for all others. [The margin](busy-wallet-never-pays-again.md) that ends this loop for expiry times does not know a caller's timeout.

| option | why not |
| --- | --- |
| End the oldest payments early, as the margin does | Their callers have not asked for that |
| Make the newest payments first | Payments are made in order |

**Fix.** After two slots that cancellations have revoked, the next revocation waits until an action fails or an expiry time passes. The count falls with each final transfer that had no cancellation, and ends with the queue.

**Result.** In one run of the second row's case, with a debug build on a busy machine, 534 payments were final, 7 unfinished and none cancelled.

**Tests.** `payments_that_their_callers_cancel_resume_after_an_outage` and `third_cancellation_in_a_row_waits_for_the_submission_unless_that_fails_or_expires`.

**Cost.** In that state, the cancellation of a proposed or signed payment usually gives `already_signed` and the receipt.

## Two devices

A model that tested this fix made 0 of 228 payments with two devices whose callers cancel after 2 s. An unsigned cancelled payment needs a marker, and after any failure the wallet closed a slot for that instead of paying.
A lost ballot is such a failure, so each device revoked the other's slot.

The count now includes every cancelled slot, and delays that revocation too. Preempted ballots do not end the delay, and nor do the first two other failures of a ballot.
In `two_devices_whose_callers_cancel_keep_paying`, 125 to 129 of 200 payments are then made within their 2 s, in four seeds of virtual time with a round trip of 100 to 140 ms.

On processes with a debug build and a busy machine, three runs made 114 of 266, 121 of 257 and 93 of 253 payments, and the slowest cancellation took 11.8 s instead of 54 s. That misses the tester's limit of 80%.
Without cancellations, 253 of about 390 payments took over 2 s there, because the devices take turns. So such callers still cancel over half of their payments.
