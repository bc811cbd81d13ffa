# The bytes and the recovery time of equivocated slots

## Problem

An equivocated slot may stay open for good. In a soak test of release 0.4.0 with four validators, three million took 1.4 GB of the lock archive at each, and made
a recovery last 78 s.

## Recovery

The rules are unchanged. A profile with 300,000 slots showed four costs, which were changed together.

| cost | change |
| --- | --- |
| The state machine verified each lock, 5 of its 12 µs per slot, so that no page repeated another's work | Jobs verify. A page omits the locks that an earlier page in the queue has claimed, and the state machine verifies those only if that page was ignored |
| Each page waited for a fetch, a job, the adoption and a commit in turn | The relay keeps up to four pages of a report at its validator. It starts only after one page has led to the next, so a report that stalls wastes at most three |
| The entry pages read every lock again, to learn that it needs no lock vote | One bit of the archived slot says so. Slots that an earlier release archived lack it, and are read as before |
| A conflict was stored as a proof, and then as an abstention: three entries | Only the abstention is stored |

Verifying all pages in jobs without the claims would verify each lock up to 27 times with 40 validators.

## Bytes

A slot has two entries. Each had an index record of 96 bytes and a payload of about 140, of which the signature's 64 cannot shrink.

| option | bytes per slot, by calculation | verdict |
| --- | --: | --- |
| Account indexes in the payload | 356 | Not enough alone |
| Index records of 32 bytes | 344 | Not enough alone |
| **Both** | 228 | Chosen |
| No stored proof | 237 | Wallets and relays need it |
| Several transfers in one entry | about 180 | Positions, repairs and compaction all assume one |

A short record keeps four bytes of the id and of the chain hash. They only detect misplaced files, because the fingerprint in memory identifies a lock.
The file's name states its format, so earlier segments stay as they are, and a damaged header cannot change how records are read.

An attacker can still choose four outputs with long memos, which more than double these bytes.

## Figures

Four validators with their relays and two gateways on 10 idle cores of one machine. Times include the start of the process.

| build | slots | recovery, s | lock archive of a reporter, MB |
| --- | --: | --- | --: |
| before | 300,000 | 6.5 | 142 |
| recovery changes alone | 300,000 | 2.4, 2.4 | 142 |
| both changes | 1,000,000 | 7.6, 8.0 | 227 |

A slot now takes 227 bytes. The recovering validator's state machine is the limit. Its largest costs are account lookups, which it repeats for each page's selection
and adoption, and copies of transfers.

### Three million slots

In proportion, three million slots would have taken 21 to 23 s. They were then run on a later build, with the same processes, 3.2 million accounts, the 5 worker threads
that `bench prepare` chose, and data on tmpfs. `bench` created the slots at 4,000 to 8,000 per second. All processes then restarted on 10 cores of their own, and one
validator was wiped three times. The time runs from its start until it is active.

| measure | limit | result | busy share of the machine's other 22 cores |
| --- | --: | --: | --: |
| Lock archive of each validator, with 3,003,214 proofs | 712 MB | 700 to 701 MB | |
| First recovery | 20 s | **20.3 s** | 42% |
| Second recovery | 20 s | 17.0 s | 22% |
| Third recovery | 20 s | 14.9 s | under 1% |

The bytes meet the limit, and the recovery does in two runs of three. The other cores ran a network of 7 validators at 7,500 payments/s, and at times other tests.
The first recovery also began just after the reporters' restart, so the runs do not separate these two causes. The state machine's thread used 13 to 16 s of CPU time,
and the validator received 1.2 GB and peaked at 931 MB of memory.

Two things make this easier than the soak test of 0.4.0:

- No payments ran during a recovery, where that test had 10,000 per second.
- The overloaded validators shed some requests while the slots were created, so not every validator locked every slot. Each recovery ended with 3.01 million locks and 2.79 million proofs.

## The attack's effect on payments

With `workloads/equivocation.toml` reduced to four validators on the same 10 cores, the median per-second p99 of retail payments was 14.2 ms before the attack
and 23.7 ms during it, in one run before batches were prepared on workers. The target is a ratio of 1.1. The cause of the rest is not traced.
