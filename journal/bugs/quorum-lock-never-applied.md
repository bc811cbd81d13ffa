# A transfer that a quorum had locked was never applied

**Found by** the models that tested the core, stress, history and the operator's tools, on real processes.

**How it showed.** An equivocator collected q votes, and gave the certificate only to its payee. About a quarter of such transfers were never
applied, without any fault. One damaged entry of the lock archive ended all completions of its relay.

| cause | fix |
| --- | --- |
| A slot with a proof got one attempt, from one relay, whose validator might lack the lock or be down. | Every holder's relay retries, until the slot is applied or f + 1 validators answer without that lock. |
| Fast liars could end the query before a slow holder answered. | A retry waits up to 9 s for all. |
| Transfers beyond one batch were dropped. | They are retried, and each batch is a random selection. |
| The rescan read the whole lock archive, at 2,048 entries per 10 s. | Two queues hold only the ranges with pending locks: one for slots with a proof, and one for the others. |
| A damaged entry failed its `ListLocks` page, and the relay kept its cursor. | The page omits the entry. |
| A damaged entry failed every `QuerySlots` that named its slot. | The response ends before it, and the relay skips a slot that is rejected as unreadable. |

One of f + 1 validators without the lock is honest. If it has applied the slot, catch-up follows. If it takes the lock later, its own relay retries.
Only holders are asked for votes, so a retry adds no lock. The merchant guide's till now submits its certificate.

**Rejected.** Giving the first f + 1 relays one attempt each fails if a holder is down at that time.

**Tests.** In `crates/relay/tests/relay/abandoned.rs`: the three `proven_transfer` tests, `retry_does_not_wait_for_the_settled_entries_of_the_lock_archive`
and `damaged_lock_entries_hide_no_other_lock`. Two tests that required a single attempt now bound the first attempt and the retries separately.

**Cost.** Each holder queries each equivocated slot at least once more, and again after a restart. The limit is 1,280 slots/s for all relays together, a tenth of
that for first attempts. At n = 40 that is 32 slots/s for each relay, so by calculation a minute of 5,000 equivocations/s delays the retries behind it
by 2.6 hours. First attempts, and retries of slots without a proof, do not wait for those.

**Not fixed.** With fewer than q honest holders, [only the certificate's holder can complete it](limits-of-the-fault-model.md).
