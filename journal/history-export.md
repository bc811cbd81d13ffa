# Keeping history once validators prune

Archives grew by 400 GB a day at the peak, so validators now prune them. That left three problems: history would be lost, an
indexer takes 220 bytes per transfer for ever, and nothing read an old archive entry until a recovery needed it.

All figures are from single runs of development builds on a 32-core machine with a load average of 70 to 160. Bytes are reliable,
and CPU times only roughly. No latency was measured.

## The export

| option | verdict |
| --- | --- |
| Copy the sealed segment files | 19 bytes per transfer, but they hold one validator's account indexes, so they prove nothing without its snapshot |
| Export from the relay | One process fewer, but it would share the traffic class of catch-up, and put the store's credentials on the validator's host |
| A process that fetches whole records as a delegate | Chosen |

The validator must know its consumers before they first connect, or it could prune first. So they are in its configuration. That
entry also grants the access, so an exporter cannot work while pruning ignores it. Their positions start at 0 with each
process, which needs no file.

Four validators ran 25,000 transfers/s among 200,000 accounts for 40 s. The exporter stored 1,053,724 transfers in 79 bytes each, with
138 MB of peak memory and under 2 s of CPU time. `object_store` does not sync local files unless asked, and in 0.14.3 its smaller
feature `aws-core` does not compile.

## Gaps

The first design started an indexer at a checkpoint, and ignored every transfer that it covers. That discards days of retained
history, because a checkpoint is minutes old. Now the indexer reads all that exists, and then subtracts its log from a checkpoint's
rows. The gap is exact, a later export can fill it, and f sources can neither hide nor invent one. The cost is one scan of the log.

## Retention

Deleting a slot's index entry would let a source list it again, and a merchant would be credited twice. So each account keeps its
expired sequence and credit count. It also keeps the chain hash of its last expired credit, so a dormant merchant's cursor stays valid.
Age counts from indexing: by vote time, a backfill could expire a sender's later transfer before an earlier one arrived.

A temporary test committed synthetic records of 1,000 single payments among a million accounts directly to the store.

| finding | cause | result |
| --- | --- | --- |
| Memory grew without bound | `fjall` pins a table's index by the level at its creation, and tables with ascending keys only move down | 8.6 MB pinned after 10 million transfers before, 0.2 MB with partitioned blocks. A keyspace keeps its options, so this helps new stores only |
| Memory did not level off in ten minutes | The growth was 60 bytes per transfer, so pinning was not its cause. It stops with a smaller cache | See the next table |
| With `cache_mib = 128`, a transfer took about 300 µs of CPU time | 83% of it read and hashed blocks. A whole Bloom filter exceeded one shard of the cache | 10 µs with partitioned filters. With the default cache they cost 18 µs instead of 16 |
| Expiry held the locks of commits and queries | Two skip-list inserts per payment, on one thread | One sorted run for each 262,144 payments |

With `cache_mib = 128`, and a retention of 2 million transfers:

| million transfers | 3 | 6 | 12 | 18 | 24 | 27 | 30 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| anonymous memory, MB | 362 | 561 | 613 | 656 | 672 | 673 | 673 |
| disk, MiB | 655 | 1,648 | 1,945 | 2,367 | 1,862 | 1,746 | 1,954 |

That run took 46 µs of CPU time per transfer, so it does not show that a retention keeps up with 200,000 transfers/s.
Parquet with zstd took 113 bytes per payment, of which 96 are two addresses and an id.

## Repair

An archive's account indexes mean nothing without the snapshot, so a damaged snapshot cannot be replaced while its archive is kept.
A 4 KiB parity trailer rebuilds any one block instead. The first version wrote the repair at once, and about one simulated seed in 600
then found a modified file before a standby. A start now tries the repair in memory first.

Peers alone cannot repair an archive: they may group a batch's transfers into other records, and they lack its index and its locks.
So the scrub first tries each single bit against the checksum, and rebuilds an index record from the payload's votes. A peer's copy
is written in place if it fits, which needs no second read path. For the rest, a report starts after the damage.

The relay first polled for damage every 5 s, which took an idle relay over its limit of 30 requests per second. The recovery
poll now carries that flag.

A test damaged a record that no checkpoint covered yet, and wiped another of four validators. The recovery stalled, because the
damaged validator could not compute the next checkpoint. That led to the rebuilding of index records. Damage that is beyond every
repair still has this effect, and counts as one of the f faults.

## An export that was incomplete 10 s after its load

A model once saw 1,673 of 1,880 transfers, and the conditions of that run are unknown. These runs had 20 s of payments and `segment_interval_s = 1`, once each. All ended with every transfer and no discontinuity.

| fault | complete after | `/ready` at 10 s |
| --- | --: | --- |
| None | 0.5 s | |
| 13 kills of the exporter, or a pause of its validator for 15 s | 1.6 s | |
| Its validator is down for 17 s, until 1 s before the end | 14.5 s | 503 |
| Its validator is killed five times | 14.9 s | 503 |
| None, with the default `segment_interval_s` of 60 | 40.7 s | 200 |

So the backoff between connections, at most 15 s, and the segment interval each give that symptom. Neither loses a record, because only stored segments are acknowledged. Nothing was changed.
