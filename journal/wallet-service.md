# The wallet service

**Problem.** A backend kept one SDK wallet for each user. Each took a store, 175 to 313 KB and several descriptors, and a core made 51 to 277 payments/s.
After a crash, nothing knew which of millions of stores had an unfinished payment.

**Decision.** [One process](../docs/reference/wallet-service.md) runs the unchanged `WalletMachine` for each account that has work, as one task, and drops it afterwards.

| question | choice | alternatives |
| --- | --- | --- |
| The wallet's store is synchronous | It reads and commits in memory. Its task fetches what it lacks, as the SDKs do, and awaits the real commit before it uses any output. | A blocking thread for each account allows hundreds of open accounts, not 50,000. |
| Opening reads about 20 keys | Keys of one byte, which have no parameter, share the account's row. The service needs no list of the wallet's keys. | One row for each key costs 20 lookups, and 3 to 5 writes for each step. |
| Votes take 2 KB of a certificate, with 40 validators | They end its encoding, so the store cuts that suffix off and keeps it once, under its hash. | A new layout in the wallet would need a migration of every SDK store. |
| Every wallet verifies its certificate | `PreparedKeys::enable_cache` remembers the hashes of valid lists of signatures. | Trusting the client's check would change the wallet's rules. |
| The wallet frees a failed payment's key | The service's own record keeps it. | A request that a paused instance forwards late could pay after the caller has seen `failed`. |
| Who owns an account | Ranges are a function of the list of live instances, and each takes its own without asking. | A negotiated release adds states, and no safety: the commit is fenced either way. |
| The fence | The lease and the account's version. | The lease alone misses a commit that takes effect after its timeout. The version alone lets the old owner accept a payment after the new one's scan. |
| A request at another instance | HTTP to the owner. | A queue in the database needs polling for every answer. |
| A commit in PostgreSQL | One statement over arrays. | With `BEGIN` and `COMMIT`, a paused instance would hold the locks that its successor needs. |

## Results

`quorumpay bench wallet-service` with 4 validators and 2 gateways, built without LTO. The service, the network, PostgreSQL 15 and the load share 10 cores,
beside compilers that load the machine's memory and disk. Each row is one run of 5 to 10 s, so small differences mean nothing. Costs are the service's, for one payment.
"Exclusive" rows come from a local patch that calls `set_exclusive`. They show what remains without the agreement, and no option gives them.

| wallet | store | accounts | open payments | payments/s | CPU µs | actions | commits | peak MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Signed queries, 10 accounts | embedded, one writer | 10 | 16,000 | 43,161 | 80 | 0.01 | 0.01 | 469 |
| The same | PostgreSQL | 10 | 16,000 | 25,574 | 57 | 0.01 | 0.01 | 271 |
| Signed queries | embedded, one writer | 1,000,000 | 3,200 | 630 | 2,102 | 5.8 | 5.9 | 310 |
| Signed queries, exclusive | embedded, one writer | 200,000 | 3,200 | 1,050 | 1,367 | 3.8 | 4.9 | 283 |
| **Preflights** | embedded, one writer | 200,000 | 3,200 | **2,133** | 1,101 | 4.4 | 5.2 | 367 |
| **Preflights** | PostgreSQL | 200,000 | 3,200 | **1,616** | 1,047 | 4.5 | 5.6 | 208 |
| Preflights, exclusive | embedded, one writer | 1,000,000 | 6,400 | 6,414 | 596 | 2.8 | 3.7 | 748 |
| The same | embedded, 8 shards | 1,000,000 | 6,400 | 9,548 | 611 | 2.8 | 3.8 | 1,000 |
| The same | embedded, 8 shards | 200,000 | 20,000 | 12,520 | 493 | 2.5 | 3.3 | 1,021 |
| The same | PostgreSQL | 200,000 | 6,400 | 7,429 | 389 | 2.6 | 3.4 | 322 |
| The same | PostgreSQL, 4 instances | 200,000 | 6,400 | 6,584 | 523 | 2.8 | 3.8 | 134 |

The embedded store writes 4 to 10 KB for a payment of an idle account, with its compactions. PostgreSQL takes about 430 µs and 5 KB of log for one, and keeps 1.8 KB.

**The targets of 25,000 and 10,000 payments/s are missed.**

- With default options the agreement limits the rate: the network spends 1,800 to 2,000 µs on a payment, against 200 without it.
- Without the agreement, the service is the limit. 25,000 payments/s on 8 cores allow 320 µs, and it takes 490 to 610. The profile is flat: copying and allocation take 19%,
  the memtables 15%, and Ed25519 about 12%. The next steps are fewer rows for each payment, which now has two copies of its contents and of its Merkle path, and no commit for a delivery.
- Four instances gain nothing on the same 10 cores, at the same number of open payments. That says nothing about separate machines, which are not measured.

**Wrong guess.** One fjall database was expected to suffice. Its single writer took about 50 ms for each group of 1,200 commits, and eight shards raised the rate by half.

## The cost of a payment, with default wallets

Slot ownership has removed the agreement. An idle account's payment is now a preflight, a submission and a delivery, with four commits. The embedded store made 11,858 payments/s
at 523 µs, with a million accounts on 10 shared cores. The budget is still 320 µs.

**Roofline.** The key and two signatures take 20 µs, verification and hashes about 15, and the `fdatasync` calls about 25. The generator's emulation of the same requests takes 50 µs
with its cryptography. So about 100 µs are necessary. Most of the rest is probably CPU cache misses: 99% of the samples in mimalloc's hottest function follow its load of the free list.

| share of the profile | cause |
| --- | --- |
| 25% | fjall, mostly skip lists: 15 insertions and about 14 lookups for an idle account |
| 17% | Allocation, with no caller above 2% |
| 11% | The kernel: `fdatasync` and futexes |
| 6% | Copies, with no caller above 1% |
| 4 to 5% | Ed25519 keys and signatures |
| 3% | HTTP and JSON, with their callees |

**Options.** The machine's load average was 90 to 190, and three equal runs took 539, 583 and 603 µs. So only a share of the profile shows a small gain.
Unless a row says otherwise, runs have 300,000 accounts and 6,400 open payments.

| change | result alone | kept |
| --- | --- | --- |
| The account's row lists the first bytes of its entries' keys, and other keys need no read | 1 to 3 fewer reads for each payment. 542 µs, within the noise | yes |
| Keys start with a hash, so most comparisons end in fjall's inline prefix | The store's share falls from 26.1 and 26.7% to 24.0 and 25.4% | yes |
| Delivery after 100 ms instead of 1 s, if the account has paid once since its opening | 586 µs, and 702 MB instead of 800 | no: an account that pays twice a second would need three exchanges instead of one |
| The embedded store skips its check of the version | 438 against 424 µs in concurrent runs on 3 cores. Its 6% probably move to the insertion, which it prefetches | no |
| Reads on the caller's thread, without a group | 505 against 489 µs | no: a slow disk would block the runtime |
| Each account stays on one of 8 threads, with the previous change | 440 against 505 µs, but 432 against 417 on 3 cores. An unchanged instance on one core takes 518 | no |
| Memtables of 1 MB | 412 against 417 µs on 3 cores, and 44% more bytes on disk | no |
| A per-thread stack of freed blocks in front of mimalloc | Allocation falls from 17.2 to 13.7% of the profile | no: 100 lines of unsafe code for 4% |
| Huge pages for the heap | 470 against 523 µs in one run, and 1,489 MB instead of 1,148, with a million accounts | no |

With the first three, alternating runs on 8 shared cores with a million accounts took 512 and 525 µs, against 525 and 581. The manual's ranges cover the runs with and without these changes.

**Wrong guesses.** Keys, signatures, verification and JSON were expected to matter, and take about a tenth together. Traffic between cores was expected to explain the allocator's share, but one core
has the same cost. No local change reaches 320 µs. With PostgreSQL the service itself takes 320 to 360 µs, so the embedded store costs about 200.

**Instances.** With one core each, one made 2,828 and 2,785 payments/s, and four 7,204 and 8,307: 2.5 and 3.0 times as many. Three quarters of their payments are forwarded, and each costs 11 to 24% more.
The four were busy 76 to 80% of the time, so the six cores of PostgreSQL, the network and the load probably limited them. Compilers also used two of those. That build also had the earlier delivery and the stack of freed blocks.

## A log and checkpoints instead of fjall's write path

**Problem.** With its callees, the embedded store took about 40% of the profile: 26% in commits and 7.5% in lookups, beside flushes and compactions. A payment writes its account's row
four times within 1.5 s, and sets and clears two index keys. Each was an insertion into a skip list, and each commit first read the row to check its version.

**Roofline.** One key derivation and two signatures take 27 µs here, the shared check of a certificate and the hashes about 10, and about 3 KB of log with its share of the syncs about 10.
With the requests and HTTP, the earlier estimate of 100 µs stands.

**Decision.** A group commit is one frame of the validators' `Log`. A hash table then points into that frame, so a change allocates nothing. After 64 MB, a thread sorts the table's last values
into four LSM trees, and writes the two indexes, which are small and always in memory, as the log's snapshot.

| question | choice | alternatives |
| --- | --- | --- |
| When rows are written | At a checkpoint | When an account becomes idle: a busy account would keep the whole log. |
| The trees | `lsm-tree`, which is fjall's lower half | fjall's ingestion starts one compaction for each run, and has no backpressure. Here the checkpoint compacts until nothing is due, and commits wait at 192 MB. |
| The log | `Log`, with its second sync for the watermark | fjall's journal dropped a damaged end silently. Groups are five times larger than those of eight shards, so there are still fewer syncs. |
| The check of the version | None | One worker commits to an account, and no commit follows a failed one. PostgreSQL keeps it. |
| The first checkpoint after a start | At 64 KB, doubling to 64 MB | With a fixed size, no test that kills the service would reach a checkpoint. |

**Results.** Alternating runs of 8 s with 4 validators, a million accounts and 16,000 open payments. The service has 8 of 10 cores, and the network and the load may use all 10.
Compilers loaded the machine's other cores. The new service was linked alone, with the release profile.

| store | payments/s | CPU µs | peak MB | bytes on disk |
| --- | --- | --- | --- | --- |
| fjall, 8 shards | 12,349 and 13,660 | 412 and 435 | 1,247 and 1,276 | 7,530 and 6,401 |
| **Log and checkpoints** | **16,722, 18,434 and 16,761** | **321, 293 and 315** | 1,367, 1,389 and 1,284 | 7,966, 7,310 and 7,784 |

The cost is at the budget of 320 µs, with no margin, and compactions raise it: one run of 70 s made 16,513 payments/s at 335 µs, with 1,652 MB and 11,599 bytes on disk.
The network takes another 110 µs on the same cores, so these runs cannot show 25,000 payments/s. After four kills under load, with
100,000 accounts, the service listened again in 0.3 to 0.5 s, every payment became final, and the balances matched.

Further options, with 300,000 accounts, against the new store:

| change | result alone | kept |
| --- | --- | --- |
| A block cache of 128 MB instead of 256, measured together with the next row | 1,214 and 1,259 MB instead of 1,384 and 1,413 | yes |
| The account's task encodes its commit, while that is in its core's cache | 337 and 342 µs against 328 and 370 | no: within the noise |
| Huge pages for the heap | 330 against 361 µs in one run, and 1,605 MB instead of 1,062 | no: it would exceed 2 GB at a higher rate |
| A per-thread stack of freed blocks | 348 against 361 µs, and 301 with huge pages too | no: unsafe code in every server's allocator |

**Wrong guess.** The writer's reads and frees of other cores' memory were expected to cost 5%. The profile that remains is flat: allocation 19%, copies 7%, the kernel 10%, signing 8%, and checkpoints 2 to 7%.

**PostgreSQL** is unchanged. On 3 cores of its own, an instance made 10,209 payments/s at 259 µs, while 2.7 of its 4 writers were busy on average. So they limit one instance to about 15,000.
A run on 4 cores made 3,435, for an unknown reason; compilers shared the disk. With one core each, four instances made 7,530 and one 2,666, which is 2.8 times, with 6 cores for everything else.

**Not tried.** More writers for PostgreSQL. One commit for the acceptance and the signature, if the caller waits. Confirming deliveries without the account's wallet, which would free its 20 KB a second earlier.

## On a quiet machine

`scripts/measure-wallet-service` at `24fda55`, on 32 cores without IFMA, with 4 validators. The last runs with PostgreSQL are of `fe4bfc1`, on a second machine with one other busy core.
The [reference](../docs/reference/wallet-service.md#measuring) has every run. The embedded store made 27,064 to 28,457 payments/s at 253 to 262 µs, and PostgreSQL 16,824 to 17,599, so both meet their targets on 8 cores of their own.

**Wrong guess.** Four writers were expected to limit an instance on PostgreSQL to about 15,000.

Four instances made 3.06, 2.51 and 2.72 times the rate of one. A payment then costs 311 to 334 µs instead of 220 to 243, which accounts for the shortfall. The cause of that cost is not traced.

## Fault tests of the log and the checkpoints

A client recorded every answer of a service on a devnet, while it paid, repeated keys, cancelled and paged the unfinished payments. It then repeated every request, and compared each account's balance with its final payments.

| fault | size | result |
| --- | --- | --- |
| A kill at a random sync, deletion or half-done write of the log, the watermark, a snapshot or a shard, also during the start | 545 starts, 41,760 payments | no difference, and no refused start |
| `EIO` at the same calls | 41 starts | no difference |
| A full disk, before or after the start | 14 rounds | no difference |
| Syncs of the shards delayed by 0.3 s | 2,790 payments | no difference |
| A snapshot's sync delayed by 45 s, then kills with full segments | 285,000 payments | `unavailable` during the stall, and no difference |
| One flipped bit in a shard's manifest | 2 runs | **final payments became `pending`** |
| A shard without its `current` file | 1 run | refused, but **the second start deleted the shard's tables** |

`lsm-tree` 3.1.14 writes the manifest's checksum to `current`, and never reads it. The manifest has the sequence number of each ingested table, so after a flip the next compaction kept
old values. The start now verifies that checksum before the library opens the shard. A power loss was not simulated.
