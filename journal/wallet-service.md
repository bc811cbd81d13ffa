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

**Not tried.** One log record for each step, with an account's rows written once, when it becomes idle, so that most insertions append. One commit for the acceptance and the signature, if the caller waits.

**Instances.** With one core each, one made 2,828 and 2,785 payments/s, and four 7,204 and 8,307: 2.5 and 3.0 times as many. Three quarters of their payments are forwarded, and each costs 11 to 24% more.
The four were busy 76 to 80% of the time, so the six cores of PostgreSQL, the network and the load probably limited them. Compilers also used two of those. That build also had the earlier delivery and the stack of freed blocks.
