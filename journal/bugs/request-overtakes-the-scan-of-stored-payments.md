# A request took the last worker before the scan of stored payments

**Found by** one failure of `stored_payments_precede_new_requests_at_the_limit_of_active_accounts` at a machine load of about 100. Six repeats passed, so the cause comes from reading the code.

**Cause.** The scan gets a free worker before any request only while it waits for one. While it lists a partition, a request can take the last, and a busy account then keeps it for ever.

**Fix.** While the scan waits for a worker, every payment gets `overloaded`. So a busy account finishes its queue, and releases its worker.

**Failed attempt.** Reserving the last worker until the first scan ends refused an ordinary first payment with `max_active_accounts = 1`.

**Cost.** At that limit, accounts that have a worker wait for the stored payments too. No test forces the race.
