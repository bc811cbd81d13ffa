# The indexer's store and sources

## Problem

At 200,000 transfers/s the indexer has 5 µs of wall time per transfer. Each transfer needs three index entries with random
keys (id, slot, recipient) and one lookup of an absent key (duplicate detection). A payment must be durable before a feed
shows it. The targets are a feed lag of 1 s at p99, and a history page in 10 ms after 10 million credits.

## Store

This is the store of releases 0.1 to 0.4. [Segments](indexer-segments.md) have replaced it.

`experiments/indexer-store` inserts three random 24-byte keys per transfer from one thread, and syncs every 10,000
transfers. One run of 20 s each, on a machine with a load average over 100, so only the ratios mean anything. RocksDB was
not tried, because of its C++ build.

| store | transfers/s | |
| --- | --- | --- |
| redb 5 | 21,000 | A copy-on-write B-tree rewrites a page for each random key. |
| fjall 3, write batches | 99,000 | The journal and the concurrent memtable are updated under one lock. |
| fjall 3, own `BTreeMap` buffers ingested as sorted runs | 195,000 | With the flush on the same thread. The product has a thread for it, and one for each table. |

The product uses the third. Records go through fjall's journal in chunks of 32 transfers, which is 6,000 inserts/s. Index
entries bypass it, because the record log can rebuild them.

Writes that the design avoids:

- **A credit counter per account** would add a read and a write per payment. The cursor carries the count instead.
- **A history index of debits.** The slot index already lists them by sequence, and a page merges it with the credits.
- **Whole addresses in keys.** Keys hold 128 bits of a salted hash. A prefix of the address would be wrong: a recipient
  needs no key, so anyone could pay an address that shares the merchant's prefix, and appear in its feed.

Reading fjall's source showed two hazards. A flush advances the visible sequence number, so a snapshot may see part of a
batch: the store uses no snapshots. And a kill during the creation of a database leaves a directory that can be neither
opened nor created: the store creates it under another name and renames it.

## Sources

The relay's catch-up is built around its own validator's archive and acknowledgments, so only its `Backoff` is shared. A
primary source with failover cannot notice an omission. So every source is listed, at 32 bytes per record, and one fair
lock chooses who fetches. That fetches each record once with no table of claims, and makes commits grow with the load. The
price is that fetching, verifying and committing do not overlap. Neither alternative was built.

## Measurements

`indexer_lag` example, 4 validators, 4 million accounts, everything on one 32-core machine.

| version | workload | machine | lag p50 | lag p99 | page p99 | indexer CPU |
| --- | --- | --- | --- | --- | --- | --- |
| first | `indexer-feed`, 60 s | loaded, AVX-512 | 0.36 s | 1.6 s | 7.1 ms | 13.6 µs |
| first | `indexer-feed`, 40 s, three runs | quiet, AVX2 | 0.36, 0.33, 0.27 s | 1.7, 1.2, 1.2 s | 2.3, 2.3, 2.1 ms | 11.4 to 12.3 µs |
| first | `indexer-history`, 11.4 million credits | loaded, AVX-512 | 76 s | 133 s | 2.3 ms | |
| second | `indexer-feed`, 40 s, three runs | quiet, AVX2 | 0.28, 0.17, 0.17 s | 0.50, 0.26, 0.26 s | 1.9, 2.0, 1.8 ms | 11.8, 10.2, 10.2 µs |

The first version missed the lag target. The guess had been that inserts would dominate. A profile showed about half of the
CPU time in duplicate detection, mostly in paging filter partitions through the block cache, and commits took 70% of the
wall time. The third row shows another limit: one client read its feed at about 60,000 payments/s, because each entry
decoded a whole chunk. At 30,000/s that leaves little room to catch up.

The second version pins the upper filters, updates the three tables in parallel, and decodes each chunk once per page.
It meets the lag target in all three runs. The first version is commit `71b4899` and the second `49f20d0`; the validators
and gateways also changed between them, and the three changes were not measured separately. The virtual CPUs waited 20 s for
the host in the second version's first run, and under 3 s in the others. Both versions were ready about 2 s after SIGKILL.
`indexer-history`, where the first version's page p50 was 1.7 ms, was not repeated, so the rate at which a client now catches
up on its feed is unknown.

## Pages of payroll credits

A chunk held 32 whole transfers, so each credit of a payroll decoded 4,096 outputs and hashed them for the transfer id. A
certificate decoded and hashed its whole record. Neither was charged to the client.

| option | verdict |
| --- | --- |
| Store the id in the chunk | Not built. Each entry would still decode 139 KB, and up to 1.8 MB. |
| Cache decoded transfers | Not built. A client chooses which pages it reads, so it can always miss. |
| Charge each page for the bytes that it reads | Not built. An employee's honest statement would be slow. |
| Values of bounded size | Chosen. A chunk keeps each transfer's first 4 outputs, its date, its id if it was cut, and the chunk's Merkle cover. Other outputs are in segments of 32. |

The measurement used a store that release 0.1.0 had written: 300 payrolls of 4,096 outputs, 4 validators, 4,098 accounts. One
client requested an employee's 300 credits 35 times a second for 4 s, and another 20 pages of 100 debits. Both binaries had the
development profile, and ran alternately on 4 cores of a 32-core AMD EPYC virtual machine whose load average was 91 to 139, so only the
ratios mean anything. Both returned the same entries, apart from the dates.

| three runs each | before | after |
| --- | --- | --- |
| The employee's page alone, median | 282, 250, 249 ms | 6.5, 8.5, 6.5 ms |
| The other client's page alone, median | 3.8, 4.1, 4.2 ms | 2.0, 2.3, 2.6 ms |
| The same under the load, median | 3,050, 1,980, 4,380 ms | 5.6, 4.5, 4.9 ms |
| The same, maximum | 7,195, 6,429, 8,277 ms | 11, 15, 17 ms |
| CPU time to index the 1.2 million payments | 1.8, 1.4, 2.3 s | 1.4, 1.5, 2.0 s |

By calculation, a single payment in a full batch takes 14 bytes more: 7 for its date and a tag, and 7 for its share of the
cover. The feed lag at 200,000 transfers/s was not measured again.

The date kept its name, `indexed_at`, because a better name would break every reader of the API and of the CSV file.

## Knowing that a history is complete

`wallet history --limit 50` cannot count an account's credits by listing them, and the store avoids a counter per account.
So the `counts` route counts index entries on demand, 4,096 for each charge, and a cache in memory remembers how far it got.
A stored count was rejected because it could outlive a restored log. A listing that reaches the end also counts its own rows.

`is_current` first reused the times behind `/ready`. That was wrong twice. f + 1 sources can be f liars and one validator
that lags, so pages need a quorum. And a source counted from the end of an attempt, although the list behind it could be
minutes old; it now counts from the end of the previous attempt.

## Access

A signed query does not carry its address, so the routes by transfer id take `account`. The signature is checked before the
store is read, and the credits index says which outputs that account may see. So a stranger's 404 has the same body and the
same charge as that of an unknown id.

## Not done

- A stranger's 404 for a stored transfer takes one chunk read longer than that for an unknown id. The difference was not
  measured. Using it requires the transfer's id.
- Output leaves are not salted, so the Merkle path of one output lets its holder test guesses of the neighboring one. A salt
  would change the signed format.

- Duplicate detection reads a filter in each sorted run. Beyond about a billion slots the filters outgrow the default
  cache, and it will read the disk. A table of each sender's highest sequence would answer almost every lookup from
  memory, at the size of a validator's account table. No run had more than 13 million transfers.
- Power loss is argued from the order of the syncs. The tests use SIGKILL, which keeps the page cache.
