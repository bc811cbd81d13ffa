# The wallet service reported an outcome that no watermark covered

A model found it while it tested the detection of rollbacks. Release 0.5.0 detected none at all.

- **How it showed.** A proxy dropped the reply to the commit that failed a payment, and a lookup reported `failed`. The primary ended before the next renewal of the leases, and a standby without that commit was promoted.
  No rollback was recorded, and the payment was made.
- **Cause.** Only a commit's reply and a renewal raised a watermark. An answer that relied on reads checked the counters, and left no trace of what it had seen.
- **Fix.** On PostgreSQL each group of such answers increments a counter of its own, and syncs its watermark first. The increment follows every commit that was read in the log, whichever instance has made it.
  It replaces the row lock that waited for the synchronous standby. The embedded store has one process, so it only raises the watermarks to the stored counters, and lookups still work on a full disk.
- **Tests.** `wallet_service::rollback::loss_of_a_commit_that_only_a_lookup_has_reported_is_a_rollback`, and `confirmation_of_reads_raises_the_watermark_of_an_unconfirmed_commit` for the embedded store.
- **Rejected.** Sharing the counter of the renewals: with two writers, one can count past the other's loss.
- **Cost.** On PostgreSQL, a commit and an `fdatasync` for each group of lookups of payments that are not final.

The table has the median time in ms of a lookup of a failed payment, in three alternating runs of development builds on 4 shared cores. The machine's load average was about 100, so the differences are rough.

| store | clients | before | after |
| --- | --- | --- | --- |
| Embedded | 1 | 0.6, 0.4, 0.6 | 0.5, 1.8, 0.7 |
| Embedded | 100 | 65, 43, 41 | 63, 60, 38 |
| PostgreSQL | 1 | 2.8, 1.1, 0.9 | 3.6, 3.6, 2.8 |
| PostgreSQL | 100 | 77, 66, 59 | 72, 64, 47 |
