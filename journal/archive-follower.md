# One archive follower, and the other shared mechanisms

## Problem

Three modules listed record ids, fetched the missing records and limited faulty peers: the relay's catch-up, its recovery
client and the indexer. Each had its own way to fetch a record only once: a shared table with hedging, claims that expired
after 500 ms, and a lock that was released after 400 ms. Pruning would have changed all three, and a replica in the gateway
would have added a fourth.

## Options

Only the last was built. The others were rejected on paper.

| option | verdict |
| --- | --- |
| Share only the cursor and the chain check | That is ten lines. The three fetch schedulers would remain. |
| An async follower over connections | The simulator could not run it. |
| A follower with its own request ids, like the driver | A relay replaces its follower at each reconnection, so ids would have to outlive it. |
| Recovery through catch-up's follower | Recovery needs records that catch-up's cursors have passed, and must work while catch-up is stuck. |
| **Catch-up's scheduler as a state machine with effects, one instance for each user** | Chosen. The user owns the connections, and says which records are stored. |

The id window, the search of the own archive and the polling policy stay in the relay, because they only answer whether the
validator has a record. The indexer asks its store, and in a recovery the validator says so itself.

## Catch-up

The extraction kept the simulator's trace hash for seeds 0 to 63, so those runs send the same requests at the same times.
Converting recovery changed the hash, and 500 seeds passed.

The figures are from `catch_up` with 500,000 accounts, 170 transfers per record and one lagging validator. Old and new alternate.
The 32-core machine had a load average of 47 to 190, so they cannot show a change of less than about 20%. CPU is in µs per transfer,
and bytes are those of all peers per transfer.

| validators, transfers | build | relay | lagging validator (unchanged code) | bytes | million transfers/s |
| --- | --- | --- | --- | --- | --- |
| 4, 6 million | old | 0.107, 0.115, 0.123 | 0.91, 0.93, 0.88 | 13.2 | 3.2, 3.4, 2.8 |
| | new | 0.137, 0.118, 0.130 | 1.00, 0.94, 0.97 | 13.2 | 2.5, 2.4, 3.3 |
| 40, 2 million | old | 0.53, 0.99, 0.38 | 1.31, 1.57, 1.12 | 29.8 to 30.1 | 0.95, 0.06, 0.87 |
| | new | 0.97, 0.39, 0.56 | 1.66, 1.00, 1.21 | 29.8 | 0.12, 0.40, 0.48 |

## Indexer

The indexer runs one store job at a time, which commits the fetched records and then looks up the listed ids. Concurrent lookups
could report a record as missing just after its commit.

**A wrong guess** was that jobs would batch by themselves. The follower spreads the sources' lists over the interval, so each list
caused its own small commit, and 40 sources could cause 800 jobs a second. Jobs now start at least 20 ms apart.

The figures are from `indexer_lag` with 4 validators, 400,000 accounts and 50,000 transfers/s for 20 s, at a load average of 34 to 165.
Every run had each payment once. Runs with a longer lag used less CPU. Forty sources were not measured.

| build | CPU, µs per transfer | feed lag p50, ms | p99, ms |
| --- | --- | --- | --- |
| old | 12.4, 15.5, 17.6, 21.8, 20.4 | 402, 248, 109, 70, 81 | 963, 539, 490, 595, 164 |
| new, no job interval | 23.9, 16.4, 23.1 | 35, 78, 42 | 72, 293, 220 |
| new, 50 ms | 15.7, 17.4, 12.9 | 200, 170, 417 | 771, 403, 1,000 |
| **new, 20 ms** | 11.6, 16.2, 17.1 | 92, 90, 72 | 214, 233, 132 |
| old, between those runs | 15.9 | 88 | 161 |

## Other mechanisms

- `RequestTable` serves requests to one peer: the relay's, the driver's lookups and `ValidatorConnection`. The driver's rounds and
  deliveries send one id to many validators and resend it, so they keep their own state.
- `SenderSignatures` is a type with two methods, not one function. Finding the invalid signatures costs up to six times as much as
  learning that there is one, and a report page from a faulty validator needs only the latter.
- `SlotEvidence` verifies a transfer once per query. The wallet used to verify the same lock in every reply.

## Caches

`experiments/final-cache` inserts 8 million transfers, in records of 500, into a cache for 1 million. Each costs a miss, an insertion and
an eviction. There were three alternating runs on the same loaded machine.

| cache | CPU, ns per transfer | resident MiB | hits among the newest 500,000 |
| --- | --- | --- | --- |
| the driver's `FinalCache` | 126, 120, 88 | 273 | 100% |
| `lru` | 785, 615, 564 | 379 to 381 | 100% |
| `quick_cache`, default options | 664, 737, 625 | 395 to 399 | 5% |

`FinalCache` stays. `quick_cache` evicts new entries that nobody has read, which are the ones that a resubmission needs, so the three small
caches use `lru`. The gateway's vote cache is now keyed by the hash of the votes instead of their address. That adds the encoding and the
SHA-256 of about 2 KB to each HTTP reply with a certificate, which was not measured.
