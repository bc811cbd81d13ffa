# Python's receipt callbacks ran after `close`

**Found by** a model that tested the clients. A program waited for 100 receipts, and closed its wallet and then its database. Its callbacks recorded 2, and all under 0.3.0.

**Cause.** A batch's futures [get their results before any callback runs](python-callbacks-and-finalizers.md), and nothing waited for the callbacks.

**Fix.** `Wallet.close` first waits for the callbacks of its done futures. It does not wait inside a callback, and gives up if none returns for 5 s,
because one may need a lock of the caller. Tests: `test_close_waits_for_the_callbacks_of_done_futures` and `test_close_does_not_deadlock_with_a_callback`.

**Rejected.** The order of 0.3.0 deadlocks a callback that waits for a later receipt. So a program must close the wallet before the resources of its callbacks.

**Review.** A model found that payments finish during that wait, and that nothing waited for their callbacks: 37 of 120 receipts were recorded. `close` now also
waits for the remaining callbacks after the store is closed. Test: `test_close_waits_for_the_callback_of_a_payment_that_finishes_meanwhile`.

**Cost.** A `close` whose caller holds a lock or an event loop that a callback needs takes 5 s, even if no payment has finished.
