# An upgraded store reported an unpaid payment as final

**Found by** a model that tested the clients. A TypeScript store of 0.1.0 or 0.2.0 had paid `order-9` and `order-10` in one transfer. The equal,
queued `order-11` got the receipt of `order-10` and was never made, even if this release had queued it. Release 0.3.0 made it.

**Cause.** The repair for [a payment that 0.3.0 took for the fee](upgraded-wallet-store.md) did not check the memo. It also took the finished payment
with the highest number for the latest, but a migration numbers them in the order of `listKeys`.

**Fix.** The repair requires the fee's memo, and that no finished payment has that output of the transfer.
Test: `queued_payment_that_equals_the_last_final_one_is_made`.

**Rejected.** Sorting during the migration would not help the stores that 0.3.0 has migrated.

**Elsewhere.** Only the payroll's search for repeats also depends on that order. The command line's stores were always numbered by arrival.

**Cost.** An opening reads all finished payments if the repair's other conditions hold. No release since 0.3.0 queues a payment with that memo.
