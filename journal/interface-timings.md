# The speed of wallet commands, history and restarts

The work on correctness since release 0.2 had slowed paths that no workload covers. So each was timed through the CLI or HTTP, against a `devnet`
of 10 validators, on a virtual machine of 8 cores with IFMA that ran nothing else. The builds alternated. A small operation's figure is the median
of 5 or 9 calls, with the start of the process. Times are in milliseconds.

| operation | release 0.2 | with the first three changes below |
| --- | --- | --- |
| `wallet balance` | 52, 35, 59 | 10, 8, 10 |
| `wallet pay` | 70, 81, 79 | 39, 33, 36 |
| `wallet pay --direct` | 63, 77, 81 | 39, 36, 38 |
| payroll of 100 rows | 65, 62, 78 | 47, 38, 47 |
| payroll of 100,000 new recipients | 1,579, 1,876, 1,622 | **4,080, 3,453, 4,273** |
| a second payroll to them | 1,922, 2,034, 1,935 | **3,522, 2,885, 2,981** |
| `wallet history`, 50 entries | 53, 53, 53 | 16, 17, 18 |
| export of 20,000 credits, from five transfers | 239, 234, 289 | **455, 395, 468** |
| export of 220,000 debits | 2,339, 2,264, 2,213 | 2,197, **2,861, 3,082** |
| history page of 10 entries; of 1,000 | 1.1, 0.4, 1.0; 5.0, 3.5, 5.0 | 0.6, 1.1, 1.0; 4.4, 4.4, 4.2 |
| feed page of 10 entries; of 1,000 | 0.9, 0.4, 0.9; 5.0, 3.3, 4.0 | 0.7, 0.7, 0.8; 3.2, 3.3, 4.4 |

Release 0.2 verified no entry of an export, and had no opening fee.

## Certificates in history pages

An export made one lookup for each credit. That of 20,000 credits took 9.0 s without a rate limit (one run), and the default limit allows at most
400 lookups per second. With the certificates in the pages it took 479, 495 and 480 ms.

| option | result |
| --- | --- |
| Charge a lookup less | It still hashes its whole transfer, and the client verifies the votes for each credit. Not built. |
| A second route with a page's certificates | The first page has no cursor, so the two requests can see different entries. Not built. |
| **Certificates in the page**, with each record's votes once | A page must be able to end early, because 1,000 entries can belong to 1,000 payrolls. Chosen. |

By calculation, the default limit then allows 18,000 credits per second if they share batches, and about 7,500 if each has its own 27 votes.

## The first TLS connection

Every command took 50 ms, of which AWS-LC spent most on collecting CPU jitter for its random generator. Its build option seeds that from the
operating system instead, which is already the source of every key. `wallet balance` fell from 51, 59 and 54 ms to 10, 11 and 10. The option is in
`.cargo/config.toml`, so a program that builds these crates in another workspace must set it itself.

## Payroll

The wallet decoded each recipient's point alone, which was 0.5 s of one thread in a profile of 100,000 rows, and is about 0.04 s with eight per vector.
That change was not timed alone.

The store opened its table for each read, and now keeps it open between commits. The second payroll then took 6.8, 6.2 and 5.2 s instead of 6.9, 6.6 and 6.5.
That is within the variation: the host was twice as slow during those runs, and the builds differed in other changes too.

### One pass over the recipients

A profile and the code showed these further costs for 100,000 rows. The counts before are derived from the code. Tests assert those after, the store's with 100 rows.

| cost | before | after |
| --- | --- | --- |
| Signed reads of new recipients, once for the summary and again for signing | 196 | 98 |
| Their sequential round trips | 196 | 15, or 98 on a slow link |
| Store lookups of a known recipient: for the summary, the choice of reads, and the choice of outputs | 3 | 1 |
| Writes of a known recipient whose transfer also opens an account | 1 | 0 |
| Points that the CLI's own check decoded alone, about a sixth of the profile | 100,000 | 0 in a valid file; no test counts them |

The summary's results now stay in the machine as a fee quote. So a payroll pays the confirmed fee for an account that someone else opens in between.

| option | result |
| --- | --- |
| Concurrent reads in both passes | Fresher, but twice the traffic, 25 more round trips, and a new `Action` for the SDKs and the simulator. Not built. |
| Always eight reads in flight | They share one timeout, so a link that fits only one would fail. Not built. |
| **Rounds of 1, 2, 4 and 8 reads**, while each takes under a quarter of the timeout | Chosen. |

The CLI's CPU time, user plus system, in seconds. These are **dev** builds, alternated, against a `devnet` of 4 validators, on 32 cores with a load
average near 100, so they do not compare with the first table. The changes were measured only together, and no release build was timed.

| payroll of 100,000 rows | before | after |
| --- | --- | --- |
| new recipients | 3.9, 3.7, 4.1 | 2.7, 3.0, 3.0 |
| known recipients | 3.5, 3.8, 3.7 | 2.4, 2.8, 2.9 |

A wrong guess was that every certificate rewrote its known recipients: only one with a fee did. Each row still has two lookups of its idempotency key
and two for a repeat, before and after the confirmation. `enqueue` without a quote, as in the SDKs, still makes four sequential reads per full transfer of new recipients.

## Restart

A restart now checks its log before it replays it. With 40 million accounts, no snapshot, and the same traffic, the log has 484 MB instead of 433.
A cold start takes 0.7 s longer at the median on this machine's fast disk, against a target of 10 s, so the check stays. Times are in seconds, until the state is loaded.

| log | release 0.2 | now |
| --- | --- | --- |
| evicted from the page cache | 3.1, 3.0, 3.7 | 4.1, 3.8, 3.6 |
| cached | 3.5, 4.0, 3.7 | 3.3, 3.9, 3.9 |
