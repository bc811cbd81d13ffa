# Catch-up and abandoned transfers

## Problem

A validator opens no connection, so its relay must find what it lacks in 39 archives, of which 13 may
lie. The same code has to deliver one missed certificate within a few hundred milliseconds, and ten
minutes of peak traffic (120 million transfers, about 11 GB) in two minutes, and cost almost nothing
otherwise.

## Scheduling

Only the last option was built. The others were rejected on paper, so there are no figures for them.

| option | why not |
| --- | --- |
| One source at a time, with fetches spread over all holders | A slow liar holds the only pipeline for a timeout in each of its turns, and a single missed certificate waits behind it. |
| One pipeline for each peer, with exclusive claims on ids | A liar claims a real id behind its own junk. Expiring the claims lets honest pipelines steal from each other on a slow network. |
| Treat an id as urgent once f + 1 peers list it | With peers polled in rotation, that takes 14 polls. |
| **One queue for each peer over one shared table** | Chosen. |

Each peer serves the first records of its own queue that nobody else is serving. A record is sent to
the validator once everything before it in *some* queue has been sent. No source is elected and no table
maps ids to positions. The load spreads by itself, because a peer gets its next chunk when its last one is
applied. A request that blocks the head of a queue for 200 ms is repeated at that queue's peer.

| a peer that | costs |
| --- | --- |
| stalls | 200 ms for one chunk, then a pause of twice the time that it wasted |
| serves other bytes, or a non-causal order | one drain of the 24 MiB pipeline, then a suspension of 1 to 60 s |
| lists endless unknown ids | 16,384 queue entries |
| lists endless known ids | one page in each of its turns, once it is past twice the own archive's length |
| serves valid duplicates | as many bytes as it served usefully, a burst of 2 MiB, and then 128 KiB/s |
| keeps changing its chain hash | one reset in 1 to 60 s |

Charging for duplicates needed `ApplyResult::Duplicate`. Inferring them from the own archive fails: a
useful record is archived under another id if part of it was applied earlier.

## Bounded memory

The relay remembers 0.9 to 1.8 million of its validator's ids, as keyed 64-bit fingerprints in 19 MB. A
window alone would make it fetch the whole history of a peer that rebuilt its archive. So a burst of
duplicates starts a backward search of the own archive, and later pages of that peer are compared near the
last match. A stored alignment for each peer was rejected: one live record among a returning peer's old
ones moves it to the wrong place.

A record leaves the table only when the own cursor covers it, even if the validator has acknowledged it.
Every set of cursors is therefore consistent, and one chain hash comparison after each reconnection detects
a rollback.

## Wrong guesses

- **A constant grace period.** Waiting 100 ms avoids racing the gateways. But a validator declines a live
  record with more than 16 blocked transfers, and the records of one grace period can block that many. In a
  test where each transfer depends on one that is 48 ms older, the validator still declined 1.8 s after its
  outage, at the end of the test. Now the relay drops the grace period and lists every 10 ms while it supplies
  over an eighth of the validator's records, and the declines end within 0.6 s.
- **Responses are truncated at 1 MiB.** A validator also stops at a bound on the compact bytes that it
  reads: 717 small records where 2,128 were asked for. Each truncation left a gap ahead of the later
  chunks, so the chunk size now follows the peer's last truncated response.
- **A request costs 30 µs at each end.** On an idle network it costs several thread wake-ups, and 3,200
  keepalives per second come on top. On a loaded machine, listing a peer every 25 ms made 40 idle validators
  and relays use 1.22 cores, and every 50 ms 0.80.

## Abandoned transfers

Each slot ranks the relays, and round r (1.5 s apart) admits ranks below 2^r. A linear delay would need
40 rounds to reach the only holder of a lock. The fallbacks do not query their validator slot by slot. They
list the same lock cursor again, which omits the slots that have a proof by now. A transfer that less than a
quorum has locked waits two more rounds, so that a late conflicting transfer is seen first.

With 10 validators and 5,000 equivocations/s, 57,327 slots caused exactly 57,327 queries and proofs, and
none was certified. Two changes were measured together, in one run each on a loaded machine, and they
affect different threads. Untouched threads used about a third less in the second run too.

| change | threads, summed over 10 | before | after |
| --- | --- | --- | --- |
| `ListLocks` reads a range, instead of opening the file for each entry | validators' relay workers | 1.51 cores | 0.21 |
| one batch verification for each reply | relays | 0.40 cores | 0.21 |

An overloaded network has many locks that are old but not abandoned, and each query costs 40 reads. All
relays together therefore query at most 12,800 slots/s. This limit is a precaution, and was not measured.

## Figures

Three runs on a quiet 32-core AMD EPYC with 2 million accounts, one lagging validator and no live traffic.
The time includes the relay's start and the first grace period.

```sh
cargo build --release -p quorumpay -p quorumpay-harness --bins --example catch_up
target/release/examples/catch_up target/release/quorumpay 4 1 10000000 500 2000000 2000000
target/release/examples/catch_up target/release/quorumpay 40 1 2000000 125 2000000 2000000
```

| validators, transfers per record | transfers/s | µs per transfer: validator | relay | all peers |
| --- | --- | --- | --- | --- |
| 4, 500 | 1.54 to 1.66 million | 0.94 to 1.01 | 0.18 to 0.20 | 0.36 to 0.38 |
| 40, 125 | 0.78 to 0.92 million | 4.1 to 4.6 | 0.38 to 0.53 | 0.95 to 2.0 |

Both miss the target of 2 million. The relay's thread is busy for about a third of the time. The idle
network of 40 uses 0.41 to 0.45 cores in the validators and 0.21 to 0.23 in the relays.

## Second round: 570,000 transfers/s on separate machines

With 4-core machines and 170 transfers per record, catch-up ran at 52 MB/s while the peers idled. The
changes below were measured together, in one run each of `catch_up quorumpay 40 1 3000000 170` on a loaded
32-core machine with AVX-512 IFMA. The shares come from `perf` in those runs. No window was measured alone.

| | transfers/s | µs per transfer: validator | relay | all peers |
| --- | --- | --- | --- | --- |
| before | 0.51 million | 1.62 | 0.49 | 1.71 |
| after | 2.31 million | 1.00 | 0.24 | 0.53 |
| after, quiet machine without IFMA, 4 million transfers | 1.51 million | 1.56 | 0.36 | 0.55 |

About an eighth of the first profile was the kernel clearing huge pages, which varies between runs, so part
of the gain in the last two columns is noise.

| change | reason or gain |
| --- | --- |
| one batch verification for the votes of a whole request | the curve arithmetic fell from about 2,500 samples to about 570 |
| all workers for the relay's class, instead of half | without IFMA, verification alone needs two cores |
| 24 requests in flight instead of 8, a 32 MiB buffer instead of one chunk for each peer, and queues of four pages | by calculation: the own archive's listing waits behind the pipeline three times, which used up a queue of two pages |
| a hedge delay of at least twice the peer's last fetch | by calculation: 27 chunks on a link of 52 MB/s take 350 ms, so every head was fetched twice |
| a snapshot pauses at most 12 ms between chunks | found by reading: catch-up adds rows at 56 MB/s and the pause assumed 32, so each chunk was larger than the last |
| a validator that is far behind declines before it verifies the votes | one certificate verification for each live record |
| at most 32 split records wait in the deferred set | bounds the parts that other relays fetch; a ledger test checks the bound |
| compact transfers are decoded once | not measured alone |
| useful bytes excuse as many duplicate bytes | the larger buffer can lose a race with the gateways as a whole, which would suspend every peer for a minute |

Not done, because each was below 1% of the profile or is bounded anyway: skipping the verification of
duplicates, and avoiding the copies of the roster's latest votes. Postponing snapshots during catch-up saves no
disk writes, because a log that grows needs zero-filled segments of about the same size.

**A wrong guess.** Counting every deferred record toward the limit of 32 made a validator decline whole
records that arrived in a random order, and those are never split. Only partial records count.

## Recovery beside permanent locks

A recovering validator verified every lock of every reporter. It now drops the locks that it has adopted,
applied or abstained on, and verifies the rest on the state machine's thread: reporters deliver the same page at the
same time, so parallel jobs would all verify it. A reporter keeps its archive's data file open, and a page
holds 4,096 locks instead of 2,048.

None of this is measured alone, and it was not enough on a saturated machine. Before the larger pages,
`disk-loss` on 32 cores without IFMA ran at half its offered rate, and the 8 recoveries took 65 s, until the load
ended. With IFMA they took 31.5, 55 and 32.5 s in three runs. After 55 s they overlapped the pause of 8 others, and
31,560 honest payments were unfinished.

The first guess was that each page waits too often, and that pages should be pipelined. The cause was that the report
never stopped growing. Attackers locked 5,000 accounts a second ahead of the page cursor, and 8 recoveries read each of
those at 32 reporters, at about 5 µs: 6 cores just to keep pace, which is about what the machine had left.

A lock taken after the reporter recorded the announcement is useless to the recovery, because its vote excludes the forgotten
ones. So a report now ends at a **cutoff**, the reporter's log position at its first page.

| option | verdict |
| --- | --- |
| cap the account range at the first page | an attacker chooses accounts inside it |
| page through the lock archive by entry | it holds dead entries, and is renumbered at a restart |
| put the cutoff into the request and the page | changes the format, and the recovering side must check it |
| **the reporter remembers it, in memory** | chosen: forgetting it only makes the report longer |

The cutoff belongs to a challenge and to the subject's incarnation in the reporter's view. Without the incarnation, anyone who saw
the challenge could fix a cutoff before the announcement; a test follows that schedule. It was first kept per subject, which let any
client move it, and is now kept per connection. With workers signing the pages as well, the slowest recovery took 13.9 s while the host
took 38% of the cores, and 10.5 s at 8%.

## Four cores

With the lagging validator and its relay pinned to 4 cores, catch-up ran at 1.5 million transfers/s and 1.8 µs on a contended host. On a
quieter one, three later runs reached 1.87 to 2.07 million at 1.3 to 1.6 µs. The profile is flat: workers 33%, TLS, copies and listing 27%, the state thread 18%.
`cargo run --release -p quorumpay-ledger --example state_thread 40000000 170` shows that three quarters of the state thread's
360 to 460 ns are four TLB misses in the address lookup. Workers could do the index half of that, which needs a concurrent index and
saves no CPU in total, so it was not built. A flag in the account now saves three lookups in the deferred set, which stays occupied
throughout a catch-up with live traffic; that was not measured alone.

A limit on the catch-up rate would protect live p99 on one machine. It was rejected: ten minutes in 120 s needs 6.6 times the live
rate, which is half of what `outage-short` reaches, and a limit by the live rate would slow a replacement on a quiet network.

## Third round: genesis indexes on the wire

On separate 4-core machines, catch-up ran at 1.1 million transfers/s, and live p99 rose 2.4 times. There a megabyte costs 5 to 10 ms
of CPU at each end, the returning validator's state thread was 78% busy, mostly with address lookups, and each peer expanded its
records on the thread that also votes.

Genesis accounts have the same index at every validator. So a relay now fetches records with those indexes, and with addresses only for
other accounts. A worker of the receiver restores the addresses, hashes and verifies as before, and passes the indexes on.

| option | verdict |
| --- | --- |
| Store that form in the archive, and serve it unchanged | Rejected on paper: a network with a small genesis would store 70 bytes per transfer instead of 15. |
| Use the state thread for accounts outside the genesis only | Rejected on paper: with 10,000 sign-ups a second, nearly every record has one. |
| A second array of addresses for the workers | Rejected on paper: 32 more bytes per account, or one more miss in each live lookup. |
| **Workers read the address half of each row** | Chosen. It needs `unsafe` in `table/rows.rs`, and takes all archive reads off the state thread, the indexer's too. |

The relay used to hash a declined record to tell a wrong record from a wrong order. It has no addresses for that now, so it states the
id of each record, and the validator answers `Invalid` for another one.

### Figures

A shared 32-core AMD EPYC with AVX-512 IFMA, no live traffic, 170 transfers per record, and the lagging validator and its relay on 4
cores. Old and new alternate, three runs each. The time includes the relay's start. CPU is in µs per transfer, and bytes are those
that all peers send and receive, with the lists of ids.

```sh
target/release/examples/catch_up target/release/quorumpay 40 1 12000000 170 4100000 4000000
target/release/examples/catch_up target/release/quorumpay 4 1 20000000 170 40400000 40000000
target/release/examples/catch_up target/release/quorumpay 4 1 12000000 170 8000000 400000
```

| validators, accounts, in genesis | build | million transfers/s | validator | relay | all peers | bytes |
| --- | --- | --- | --- | --- | --- | --- |
| 40, 4.1 million, 98% | old | 1.98, 1.77, 1.73 | 1.25 to 1.35 | 0.34 to 0.39 | 0.63 to 0.76 | 89 |
| | new | 2.34, 2.59, 2.42 | 1.00 to 1.08 | 0.24 to 0.26 | 0.44 to 0.53 | 32 |
| 4, 40.4 million, 99% | old | 2.21, 2.02, 1.99 | 0.97 to 1.08 | 0.18 to 0.21 | 0.34 to 0.40 | 72 |
| | new | 3.94, 3.52, 3.57 | 0.81 to 0.89 | 0.07 to 0.08 | 0.16 | 16 |
| 4, 8 million, 5% | old | 2.55, 2.38, 2.22 | 0.91 to 1.02 | 0.20 to 0.21 | 0.35 to 0.47 | 72 |
| | new | 2.27, 2.29, 2.41 | 0.97 to 0.98 | 0.20 | 0.41 to 0.48 | 70 |

Forty validators with 40 million accounts do not fit in this machine's memory. With 40 million accounts, `state_thread` takes 172, 242 and
174 ns per transfer of catch-up, against 435, 356 and 464 before. Two of the four TLB misses have moved to the workers, and none has gone.
One run of 60 million transfers kept 3.62 million/s through a snapshot, whose rows took about a tenth of the state thread.

### Smaller changes

None of these is measured alone.

| change | reason |
| --- | --- |
| Requests to the own validator hold 256 KiB instead of 1 MiB, and 32 are in flight | A job keeps its size in transfers. |
| The free burst of duplicates is 1 MiB instead of 2 | The same bytes hold more records. A test found 6,417 duplicates before the history search began, against a limit of 4,000. |
| A truncated chunk grows back by 1/256 instead of 1/64 | Each truncation makes the relay scan every peer's queue again. |
| A validator that is far behind stops its sample of a live record at the ninth blocked transfer | It looked up every address of a record that it then declined. |
| A relay accepts 128 KiB less in a peer's frame | Found by reading: with the ids added, a liar's largest response would have closed the relay's own link. |

The test of an even load now has 1,000 outputs per record instead of 400, with the same limits. Its backlog had shrunk to about seven chunks
for six peers.

### Not kept

One run each, with 4 validators and 8.2 million accounts.

- **Jobs of 64 KiB**, so that expanded records stay in the cache: 0.84 µs per transfer against 0.72.
- **Writing the transfers' memory before decoding.** Decoding stalls on store forwarding behind a cache miss, and fell from 8.7 to 4.4% of
  the samples. The total did not fall (0.75 µs against 0.72).
- **Applying the compact bytes directly, without keeping expanded records,** was not built. It would be a second apply path, for an estimated
  10 to 20% of the CPU time.

## Fourth round: mixed traffic

In a shortened `cluster-outage-mixed` (40 validators on 4 cores each, 40 million accounts), catch-up fell to 1.0 million transfers/s. Of
5,550 fetched records a second, 1,008 were duplicates. The archives had diverged during the outage: each of the 27 running
relays fetched about 235 duplicates/s, close to its limit, and in 50 s their archives grew by 37,053 to 44,879 records for the same transfers.

Deferral cannot explain that, because with exactly q validators each one has voted for every transfer. The inferred cause is replays.
A replay at a second gateway finds some validators without the batch, so that gateway looked up the certificate and forwarded it at once.
Where it overtook the batch, the batch was archived in two parts. A validator received about 116 more certificates than batches a second,
and about 76 more certificates than it archived records from gateways.

| change | evidence |
| --- | --- |
| Gateways forward a certificate after 1 s | Inferred from the counters above. In the full run at `bc266ac`, a running relay fetched 2,078 duplicates in 246 s, and catch-up reached 1.3 to 1.8 million transfers/s. On loopback, running validators split at most a few batches in a run, with either build, also with one gateway delayed by 30 ms. |
| A validator that is catching up declines one leaf of a larger batch | Such records were seen in returning validators' archives. With both changes, the bytes in all archives beyond those of one fell from 2.3% to 0.7% (one run each on a loaded 32-core machine: 10 validators, 3 down for 14 s, a million accounts, 20,000 payments and 20,000 replays a second). |
| Relays prefetch only from peers that vote | A returning validator sent 12 MB/s, and 27 MB/s once a later group fetched from it. The gain was not measured. |
| No covers are cached during catch-up | Building them was 2.3% of the samples of `catch_up quorumpay 40 1 6000000 290 4100000 4000000`, all on the state thread. |

The binary search of a queue was 12% of the relay's samples. Computing the index of consecutive positions was tried and not kept, because no gain
showed. A build with it, the last two changes and unrelated commits took 0.86 and 0.94 µs per transfer in the validator and 0.21 and 0.24 in the relay,
against 0.72 to 0.80 and 0.15 to 0.20 before. The machine was overloaded, and the earlier build alone ranged from 0.70 to 1.02 µs.

| rejected on paper | reason |
| --- | --- |
| No forwarding at all | A certificate that only a dishonest validator holds would reach nobody. |
| No snapshots during catch-up | Ten minutes of this traffic are 5.4 GB of log, on hosts with 6.2 GB free. |
| Refusing lists during catch-up | Every relay would list the whole backlog of 13 peers just as they resume voting. |

## Open

- A returning validator applies some live records in parts, and every other relay then fetches those parts
  as duplicates. Before the limit of 32 split records, that was about 900 records and 7 MB for each relay, after 13 of 40 validators missed 15 s at 20,000
  transfers/s. Listing the id of the enclosing record beside each part would avoid that.
- Live latency during catch-up. With 40 validators on one saturated machine, throughput fell from about
  45,000 to under 15,000 transfers/s when 13 returned. The cause is not isolated. With 10 validators, 3
  returning and spare cores, p99 rose from 15 to 61 ms for one second. The relay slows down only when a
  validator answers `Overloaded`.
