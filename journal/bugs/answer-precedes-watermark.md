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

## Repeated lookups

That commit made polling a pending payment three to four times slower than in 0.5.0. An instance now remembers the hashes of up to 400,000 records that it has confirmed. A watermark already covers such a record,
so its next lookup only checks the counters, without a write. Omitting that check too was rejected: after a failover, a lookup could show `pending` for a payment that was reported as ended.

The table has lookups per second of pending payments on PostgreSQL, in three alternating runs on 8 reserved cores, at a machine load of about 75. "After" is a development build, and the others are release builds.
Release 0.5.0, which checks nothing, had two runs 45 minutes earlier.

| clients | 0.5.0 | before | after |
| --- | --- | --- | --- |
| 1 | 2,903, 2,670 | 812, 818, 702 | 1,909, 1,758, 1,524 |
| 8 | 14,291, 13,211 | 4,186, 4,611, 4,114 | 10,256, 8,568, 6,658 |
| 64 | 45,610, 48,577 | 28,027, 28,281, 23,954 | 34,475, 37,897, 27,849 |

The first lookup of each state still commits. Test: `repeated_lookup_writes_nothing_and_still_notices_a_loss`.
