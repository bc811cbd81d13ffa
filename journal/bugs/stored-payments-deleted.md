# A wallet deleted stored payments after an outage or a lie

**Found by** the models that tested the SDKs and the wallet. An indexer outage of 30 s deleted 100 enqueued payments of a device, a killed
payroll lost 1,905 rows, one gateway's `outcome_unknown` cost a receipt and the queue, and so did a signer's timeout.

**Causes.** Four failed lookups of a used slot's certificate emptied the queue. Both hosts reported an unreachable indexer as one without
the certificate. One gateway's claim counted while the others were silent. A signer's timeout counted as its refusal.

**Fix.**

- Hosts report a failed lookup as such, and stored payments then wait. A submission counts only if every route reports an unknown outcome.
- After four such rounds callers get `Indeterminate`, but the store is unchanged. Only `restore` or `accept_missing_history` closes the slot.
- Unsigned payments stay queued, and a stored count blocks them until the missing transfers are imported, accepted or confirmed.
- A signer's timeout ends only payments that have their own timeout.

A model that tested the clients got the same loss from a forging indexer that was listed before an honest one. The Rust wallet took the
first unverified answer, and now verifies before it chooses: `forging_indexer_does_not_hide_an_honest_one`.

**Rejected.** Applying `check_repeats` at signing would block confirmed payments after a restart, because confirmations are not stored.
Never reporting `Indeterminate` would hang programs that restore on that error.

**Tests.** `pruning::*`, `devices::stored_payment_*`, `signer_timeout_ends_only_payments_with_a_deadline`, and the process test
`device_makes_its_stored_payment_after_an_indexer_outage`. The two model tests of an outage passed before the fix: that cause was in the hosts.

**Cost.** While a listed indexer or gateway is down and no other has the certificate, the queue waits. Lookups go to all indexers at once.
The store has format 3, which earlier releases refuse.
