# The expiry margin outlasts an empty queue

**Open.** By the code, release 0.5.0 has no margin. It came with [the fix for busy wallets](busy-wallet-never-pays-again.md).

**Found by** a model that tested the speed changes on running processes.

**Steps to reproduce.**

1. On a route that takes 1.2 s per request, let an expiry cancel a slot. The call returns `expired`, and the queue is empty.
2. 0.15 s later, on a fast route, enqueue a payment with a lifetime of 4 s and one without an expiry time.
3. The first is `expired` after 0.15 s, unsigned, and the second is final.

It showed in 2 of 2 runs, and not without the cancelled slot, after one `get_progress` on the empty queue, or after 5 s of idle time.
No money is lost and the payment is never made, but its key stays `expired`.

**Cause.** `WalletMachine::expire_payments` resets `expiry_margin.level` only if the queue is empty at the start of a poll. The poll empties the queue later,
in `finish_cancellations` and `finish_unpaid_reports`. If the next poll follows an enqueue, the level stays.

**Suggested fix, not built.** Reset the level in `poll`, after `finish_unpaid_reports`.

**Test.** `known_issue_expiry_margin_outlasts_an_empty_queue`.
