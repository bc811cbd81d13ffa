# The expiry margin outlasted an empty queue

**Found by** a model that tested the speed changes on running processes. It came with [the fix for busy wallets](busy-wallet-never-pays-again.md), so no release has it.

**Symptom.** On a route that took 1.2 s per request, an expiry cancelled a slot and emptied the queue. 0.15 s later, on a fast route, a payment with a lifetime of 4 s was enqueued beside one without an expiry time.
It was `expired` after 0.15 s, unsigned, in 2 of 2 runs.

**Cause.** The margin was reset only if the queue was empty at the start of a poll. The poll empties the queue later, and the next one followed an enqueue.

**Fix.** Each commit resets the margin if the queue is empty.

**Test.** `expiry_margin_ends_with_the_poll_that_empties_the_queue`. **Cost.** None.
