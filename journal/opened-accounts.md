# Accounts that are opened after the genesis

## Problem

Every benchmark had its accounts in the genesis, and a real network opens them later. Such an account took 48 bytes in every snapshot,
changed or not, and 33 in catch-up instead of 4. It was loaded on one thread, and did not lengthen the snapshot interval.

All figures are from one virtual machine with 8 AMD EPYC cores and 32 GB, which ran 4 validators, their relays, 2 gateways and the
generator, with real signatures, TLS and fdatasync. Builds alternated, and a cell lists every run.

## Snapshots

Only the last option was built. The sizes are calculated for 40 million accounts, of which a fifth change between snapshots.

| option | per snapshot | verdict |
| --- | --- | --- |
| A full snapshot, then differential ones | about 480 MB | Each full one is 1.8 GB, needs room for two, and lets the log grow by 900 MB meanwhile. |
| The changed rows and a rotating eighth of the table | 335 MB | A restart reads 2.7 GB, and dormant accounts are still rewritten. |
| One append-only file of addresses | up to 520 MB | A file that changes can have no parity trailer, and no retained hard link. |
| **Immutable parts that extend the genesis file** | up to 520 MB | Chosen. An address is written once, and loads through the genesis's parallel path. |

A row of the base is an address and a balance. An account with one credit and no debit still has that balance, so the snapshot omits it
without a dirty flag, and an abandoned snapshot leaves nothing to undo. **The cost follows the accounts that have changed since they were
opened, not since the last snapshot.** That was already so for the genesis, and the interval keeps it below the log's.

Wrong guess: that a base balance newer than its snapshot is harmless. A crash can remove that change from the log, and the next snapshot then
omitted the account. Loading now flags each account whose row and base differ.

| 16 million accounts, 70,000 payments/s, 40 s | disk bytes per transfer | snapshot, MB | validator µs per transfer | p99, ms |
| --- | --- | --- | --- | --- |
| in the genesis, before | 162 | 32 | 7.61 | 16.6 |
| opened, before | 528, 507, 504 | 770, 769, 769 | 9.05, 8.53, 9.38 | 30.0, 24.2, 22.2 |
| opened, with the base | 187, 184, 185 | 31, 38, 41 | 8.37, 8.05, 8.19 | 16.7, 13.9, 14.8 |

The payments start right after the accounts are opened, so the last row includes writing the base's last part. That build also has a few
unrelated commits. The next table adds the scaled interval, which was not measured alone, and the index changes below.

| 40 million accounts, 100 s | disk bytes | µs | peak RSS, MB | p99, ms | restart on 4 cores with a cold page cache, s |
| --- | --- | --- | --- | --- | --- |
| in the genesis | 160 | 8.26 | 3,177 | 15.5 | 5.2, 6.2, 6.6, with 230 MB of log |
| opened | 189, 183 | 8.37, 9.01 | 3,186, 3,196 | 30.6, 35.5 | 5.6, 6.1, 6.0, with 526 MB |

**The doubled p99 at 40 million is not explained.** In the second run it lasted while no snapshot was written, and the generator's own pacing
delay had tripled. Those runs had just written 17 GB of files to the one disk, against 4, so the host is a suspect. A run with a restart
between the opening and the payments would tell.

## Growing the index

Shards split one at a time, but uniform hashes fill them all within 1.5% of the same account count. Each split took the state thread
through two fresh huge pages. A thread now builds both halves while the full shard keeps taking entries, and another faults in the next
blocks of rows. Staggered thresholds were rejected on paper: they spread the pauses without shortening one.

| 20,000 payments and 10,000 sign-ups per second, across the doubling at 25.2 million | p99, ms | maximum, ms |
| --- | --- | --- |
| on the state thread | 18.8, 17.2, 19.7 | 34, 37, 35 |
| on other threads | 10.2, 10.8, 14.2 | 17, 20, 46 |

Before, the p99 of a second went from 10 to 27 ms during the splits. The cause of the last run's maximum was not traced.

## Catch-up

Records now carry the 6-byte prefixes of [votes](address-prefixes.md), which the receiver's workers resolve.

- **Collisions.** Two validators may have opened colliding accounts in opposite orders, so the exporter sends both in full. A bit per
  account saves it an index lookup.
- **Waiting until the exporter learns of a collision** was the first plan. Two validators can then each wait for a record that follows the
  one that fails at the other. So a source is fetched with full addresses for two minutes after a failure.
- **An unknown prefix** is the fault of the source that served the record, or of the one whose order was used. Suspending both would let a
  liar suspend honest sources. The record is fetched again in full, which shows whose it is.
- **Accounts that records in flight open.** A job remembers those of its own request. Other records get a second job when their request is
  next. That path was at first not timed. Under `cluster-outage-mixed`, whose chains spend from new accounts at once, it halved the rate:
  the median of 13 validators was 0.84 million transfers/s, and 1.56 without the chains. So the sender of an opened account's first transfer is now in full.

`catch_up quorumpay 4 1 12000000 170 16000001 GENESIS_ACCOUNTS`. The newer build also has unrelated changes to the validator's threads.

| in the genesis | form | bytes | million transfers/s | receiver, µs | all peers, µs |
| --- | --- | --- | --- | --- | --- |
| 5% | addresses | 70.3 | 2.02, 2.02, 1.89 | 1.15, 1.09, 1.16 | 0.59, 0.60, 0.57 |
| | prefixes | 21.3 | 1.86, 1.94, 1.76 | 1.32, 1.30, 1.37 | 0.53, 0.51, 0.60 |
| all | genesis indexes | 15.0 | 3.87, 4.00, 3.93 | 0.70, 0.67, 0.72 | 0.16, 0.15, 0.16 |
| | prefixes | 21.3 | 2.89, 2.91, 2.95 | 0.91, 0.92, 0.90 | 0.27, 0.28, 0.28 |

On loopback, prefixes save bytes and no time, and they cost a network of genesis accounts a quarter of its speed. Keeping both forms would
only have served benchmarks. Between machines a megabyte costs 5 to 10 ms at each end, so 49 bytes are 0.25 to 0.5 µs, by calculation.

The two prefix rows run the same code. A profile of the slower one shows the snapshots that follow the opening of 15 million accounts, and
first-touch page faults in a quarter of the busy samples.
