# The indexer's segments

## Problem

With its retention running, the indexer fell behind 200,000 transfers/s, and the target is 400,000 at 160 bytes each. Its two fjall databases deleted by
rewriting: tombstones for records, compaction filters for index entries, and a read and a write of a gap for each expired debit and credit. Duplicate detection read a Bloom
filter in each run, and a gap. To tell damage from a torn write, the store parsed fjall's journals and manifests.

All figures are single runs of the `ingest` example on 8 reserved cores of a 32-core AMD EPYC virtual machine with AVX-512, whose other cores and disk were
overloaded. It has 40 scripted validators, 4 million accounts, real votes, TLS and `fdatasync`.

## Existing engines

`experiments/indexer-store/compare-engines.sh` ran Debian's builds on those cores. Both are old, and neither was tuned, so the figures are lower bounds.

| engine | result | verdict |
| --- | --- | --- |
| fjall 3, as before | 140,000 transfers/s of 200,000 offered, at 37 µs each, with a retention of 15 s. About 100,000/s once that ran | Too slow |
| RocksDB 7.8, with assertions | 911,000 random keys/s with a vector memtable, universal compaction and no log, at 33 bytes each. That is 182,000 transfers/s and 165 bytes without the records. With skip lists and four writers, 162,000 keys/s | Too large. It would still need the account table below |
| ClickHouse 18.16, three sort orders | 564,000 transfers/s at 149 bytes, without certificates, syncs or duplicate detection. A page took 40 ms, and looking up one commit's senders 260 ms | A commit has 20 ms. It is also a second server |

## Design

| part | choice | rejected |
| --- | --- | --- |
| Records | Commits in append-only segments, with a checksum for each block | The validator's `Archive`, whose unit is a whole record: a payment would read 90 KB |
| Duplicates | Each sender's highest sequence and a mask of the 64 before it, in memory. Only older slots use the index | Bloom filters, which grow with the history. The highest sequence alone, because batches of two gateways arrive in any order |
| Gaps | In the same table. An expiry is one number in the log, and the replay derives the rest | Sorted runs of differences, which keep memory constant but need a second merge policy |
| Snapshot | Written while commits continue, at each new segment | A consistent copy, which stops commits for a second |
| Indexes | One order for all kinds of entries, so that an account's key of 12 bytes is stored once per file. Pages of 4 KiB with delta encoding | A table for each kind: by calculation 16 bytes more, with the debits by date |
| Merges | Four adjacent files, up to an eighth of the history | None: a day at the peak has 16,000 files |
| Redundant record ids | Only in a cache | On disk, where a faulty source could add any number |

The price is memory that grows with the accounts. fjall and the checks of its files remain only in `migrations`, where they keep a damaged old store from being converted silently.

## Steps

At 400,000 transfers/s. The log takes 92 bytes for each, and the indexes 44.

| version | retention | CPU per transfer | feed lag p50, p99 | start after SIGKILL |
| --- | --- | --- | --- | --- |
| First | 20 s | 9.6 µs | 119, 270 ms | 58 s |
| Expiry on four threads, and a fair lock for the snapshot | 15 s | 11.3 µs | 191, 471 ms | 3.1 s |
| A new sequence skips the gap, and slots are inserted during the sync; mimalloc | 30 s | 8.6 µs | 93, 384 ms | 2.2 s |
| The same for 130 s, which is long enough for merges | 95 s | 8.5 µs | 86, 211 ms | 6.5 s |

The first version only seemed to keep up. The guess had been 0.3 cores for the expiry, but one thread managed 300,000 transfers/s. It therefore never released
the lock that the snapshot only tried, so no segment was deleted and the start replayed everything. A profile of the second version had 45% of its CPU time
in cache misses of the account table, about 1.2 µs for each access. The changes of the third were not measured separately.

## Bytes for each retained transfer

The run of 130 s ended at 165, with 136 written. Each transfer had its vote time in 6 bytes, and now has an offset from its chunk's: 87 bytes of log instead of 92. A segment was as long as
the commits between two snapshots, so up to two of them waited for their deletion. Segments are now sealed at a 64th of the log. With both, the same run had 150, 145 and 156 bytes at 110, 120 and 130 s, on tmpfs. The second change was not
measured alone.

## Ten minutes on a quiet machine

One run of `ingest` at `fe4bfc1` with its defaults, on ext4 and 8 cores without IFMA, indexed all 240 million transfers at the offered 400,000 per second. It was at most 43,000 behind in samples 10 s apart, and used 3.2 cores.
From 130 s on, the files had 143 to 170 bytes for each of the 48 million retained transfers, with a mean of 154 and 159 at the end. Eight of 48 samples exceeded 160, which the short run had not shown.

## Not done

- Daily totals read every payment. Stored sums would add an entry for each account and file.
- The account table has no huge pages and no prefetching, which the validator's has.
