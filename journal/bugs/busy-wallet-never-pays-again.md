# After one outage, a busy wallet never paid again

**Found by** a model that tested release 0.5.0, as four bugs. Each lasted as long as the load did, and made 0 of thousands of payments on a healthy network.

All are loops that restart when a request arrives or ends. No test had callers that do not wait for each other.

| callers | cause | fix |
| --- | --- | --- |
| Expiry times | A transfer started with the oldest payments, and one expired before it was final, which cancelled the slot for all | After such a slot, payments with less than a margin left expire unsigned. The margin is four round trips, doubles with each further one, and halves with each final transfer |
| Timeouts, to new recipients | The reads covered a count of leading payments. As those timed out, the window moved to unread ones | The window is a set of recipients, and is replaced only if the first payment is outside it |
| Timeouts, in a shared slot | After a failed first phase, a ballot planned three payments, which timed out during it | Any recipient with a proven account may replace a planned one. If none does, the next ballot plans all payments |
| `prepare_payment` or `synchronize` | Each request outdated the preflight in flight, and callers waited for a moment without any request | Requests are counted. They start after the action in flight and after the transfer that it permits, and each caller waits for its own number |

The margin is zero until an expiry has cancelled a slot, and at most half of the longest remaining lifetime, so it refuses no ordinary payment. A backup could still make a payment that has expired early.
So its report waits for a marker, like that of a cancellation.

**Test.** `open_loop.rs` runs 50 callers per second against real validators, and starts an outage at each request of a transfer. Every payment that arrives 2 s after it must be made.

**Cost.** While the margin is on, a payment can be reported as expired up to the margin before its time.
