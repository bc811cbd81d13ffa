# A validator's cost per payment

[Prepared batches](prepared-batches.md) continue this entry, and overturn its rejection of waiting inside a validator.

## Problem

With 13 of 40 validators down, every payment waits for the slowest of 27. At `0d501ab` each used 1.2 to 1.3 cores for 200,000 payments/s, as
release 0.2 did, and 1.8 under mixed traffic. The goal was at most 0.85 times that CPU time, with a lower latency.

A profile gave 37% to the senders' signatures, 27% to the kernel, 10% to the ledger and 5% to certificates. A batch and its certificate
caused 11 context switches.

## Method

The replay (`experiments/validator-replay` at commit `0cc215ce`) gives one real validator of 40 the traffic of six gateways: 200,000 transfers/s in batches of 333
with address prefixes, 27 votes per certificate, TLS and `fdatasync`. The validator has 16 million accounts, `worker_threads = 4`, and three cores
of a virtual AMD EPYC with IFMA, because a network tunnel takes the fourth between machines. **Mixed** adds 260,000 reads, 25,000 replays,
1,200 certificate lookups and 5,000 direct votes per second. There is no relay.

Each variant is `0d501ab` with the changes up to its row, and lacks all other later work. The variants of a run
take turns every 250 ms, for 2 to 4 s each. Every cell has three runs, and every audit passed. The host withheld up to
1.2 of the machine's 8 cores, so **compare only within a table.** The slowest of 27 has its median at one validator's p97.5.

## Threads

[One state thread](state-thread.md) has since replaced the mutex.

| design | µs per transfer | vote p50, ms | p97.5 | switches per batch |
| --- | --- | --- | --- | --: |
| `0d501ab`: connections, state, worker, state, store, connections | 6.76, 6.79, 6.56 | 3.70, 3.61, 3.54 | 6.3, 6.5, 6.5 | 11.0 |
| A mutex around the state machine; workers verify | 6.67, 6.72, 6.60 | 3.25, 3.37, 3.46 | 6.2, 6.1, 6.1 | 9.1 |
| **Two gateway threads that also verify** | 6.25, 6.32, 5.96 | 2.97, 3.00, 2.93 | 5.2, 5.6, 5.8 | 7.2 |
| The same, but the store only queues the votes | 6.16, 6.27, 6.32 | 3.13, 3.23, 3.30 | 5.3, 5.8, 6.1 | 8.0 |
| Three gateway threads | 6.24, 6.46, 6.03 | 3.04, 3.13, 2.90 | 5.9, 5.5, 5.5 | 7.3 |
| One gateway thread | 5.60, 5.73, 5.51 | 3.80, 3.95, 3.54 | 8.0, 8.5, 8.1 | 6.0 |

One thread for everything (`worker_threads = 0`) was saturated: 5.80 µs against 7.13, and a p97.5 of 43 ms against 6.8, in one run.

[An earlier entry](validator-threads.md) rejected the mutex because threads of low priority would hold it. They now send their events to the state
thread instead. A gateway thread verifies together the batches and the certificates that have arrived together.
It passes a job to a worker at 768 transfers. With synchronized gateways, the former 256 cost 7.29, 6.88, 6.58 µs against
6.92, 6.66, 6.51.

## The trade-off between CPU time and latency

The other rows have the new threads, and each certificate arrives with its gateway's next batch.

| batching delay | design | µs per transfer | vote p50, ms | p97.5 |
| --: | --- | --- | --- | --- |
| 10 ms | `0d501ab` | 7.72, 7.47, 7.08 | 5.6, 5.3, 3.9 | 11.9, 12.3, 6.5 |
| 10 | Two gateway threads | 6.73, 6.57, 6.32 | 4.4, 4.4, 3.5 | 9.5, 10.2, 6.8 |
| 7 | | 7.49, 7.35, 6.79 | 4.3, 4.2, 2.9 | 10.4, 9.7, 5.5 |
| 5 | | 7.88, 8.08, 7.62 | 3.4, 4.0, 2.7 | 9.3, 10.7, 5.3 |
| 5 | At most one commit in 2 ms | 7.90, 8.06, 7.44 | 4.7, 4.7, 3.9 | 9.4, 10.7, 6.6 |
| 5 | Rounds of 3 ms (`rounds.patch`) | 7.73, 7.67, 6.84 | 7.9, 8.0, 7.2 | 13.6, 13.9, 11.3 |
| 5 | One gateway thread | 6.55, 6.85, 6.44 | 4.8, 6.5, 4.5 | 12.4, 14.4, 10.2 |

A payment also waits for half the delay. Then one thread at 5 ms is no better than two at 10 ms, and waiting inside the validator is worse than
waiting at the gateway. `worker_threads = 2` selects one gateway thread.

## Smaller changes

| change | measure | without | with | kept |
| --- | --- | --- | --- | --- |
| No hints computed for unhinted batches; inlined loads in SHA-256 | µs, batches of 167 | 8.10, 8.16, 7.70 | 7.88, 8.08, 7.62 | yes |
| Certificates verified together | µs, synchronized batches of 167 | 7.20, 7.40, 7.48 | 7.18, 7.54, 7.30 | yes, for many gateways, which were not measured |
| One codegen unit in five crates | µs | 7.04, 7.12, 7.07 | 6.88, 7.10, 6.71 | yes |
| Time slices of 0.1, 0.3 and 0.7 ms for the store, state and gateway threads | mixed p50, ms | 11.2, 9.2, 7.9 | 10.8, 8.6, 7.0 | yes |
| The store's slice alone | | | 10.7, 9.7, 7.3 | |
| Unlisted connections polled every 20 ms in a flood, not 4 | mixed, main thread's µs | 0.38, 0.38, 0.37 | 0.21, 0.20, 0.18 | 10 ms, because the thread also serves catch-up |
| The state thread keeps the mutex for 100 µs | mixed p50, ms | 11.2, 9.2, 7.9 | 11.5, 10.0, 8.4 | no |
| For 200 µs, and no fair unlocking | p97.5 beside 50,000 direct votes/s | 21, 22, 18 | 21, 19, 20 | no |
| A read's accounts are prefetched outside the mutex | mixed p50, ms | 3.83, 3.59, 3.88 | 3.79, 3.72, 3.83 | no |
| A commit waits 1 ms for running verifications | µs | 6.27, 6.49, 6.40 | 6.03, 6.27, 6.50 | no |
| It waits 3 ms | | | 6.07, 6.32, 6.38 | no |
| The allocator's options for huge pages | | | 6.20, 6.54, 6.45 | no |
| The batch decoder reserves its vectors | µs | 6.88, 6.81, 6.41 | 6.92, 6.66, 6.51 | no |
| Coordinate hints | µs | 7.81, 8.04, 8.37 | 7.14, 7.18, 7.30 | a gateway's setting |

## Result

| traffic | measure | `0d501ab` | now |
| --- | --- | --- | --- |
| Payments, without the time slices | µs per transfer | 7.87, 7.99, 7.74 | 6.88, 7.10, 6.71 |
| | vote p50; p97.5, ms | 5.1, 5.4, 5.0; 10.5, 11.2, 10.4 | 3.9, 4.1, 3.9; 8.6, 9.4, 8.2 |
| With 5,000 direct votes/s | µs per direct vote, on the threads that serve it | 45, 49, 45 | 46, 45, 45 |
| With 50,000 offered | vote p50; p97.5 | 9.7, 9.7, 9.5; 23, 23, 24 | 7.6, 7.0, 7.0; 21, 22, 18 |
| `worker_threads = 0`, one core, 120,000/s | µs per transfer; p97.5 | 6.39, 7.07, 7.14; 15, 16, 19 | 6.40, 6.91, 6.90; 14, 15, 14 |
| Mixed, at 280,000 transfers/s | vote p50; p97.5 | 15.6, 11.5, 13.2; 38, 47, 58 | 14.0, 9.1, 10.6; 41, 23, 40 |
| Mixed, at 190,000 on two saturated cores | | 18.6, 18.4, 18.2; 251, 214, 56 | 14.0, 17.5, 16.5; 289, 228, 71 |

**The CPU time is 0.87 to 0.89 times the earlier one, which misses the goal.** A direct vote costs the same as before; its signature alone
takes 10 µs. **A saturated validator's tail is no better.** At 280,000 transfers/s the new threads without the time slices had a p97.5 of 50, 54, 44
against 23, 27, 33 in one series, and of 45, 24, 27 against 38, 47, 58 in another. That difference was not traced. Passing all of a backlog to the workers
did not help on two cores: 349, 281, 49.

`equivocation` also ran with real processes on the same machine: 4 validators, 2 gateways, 2 million accounts, 10,000 payments/s and the whole attack.
The newer build has other changes too. Its first pair of runs lost the most CPU time to the host.

| honest p99, ms | with the attack | without | ratio |
| --- | --- | --- | --- |
| `0d501ab` | 15.8, 12.4, 14.2 | 10.3, 11.0, 11.6 | 1.53, 1.13, 1.23 |
| With the new threads | 15.5, 11.0, 11.4 | 13.9, 10.3, 10.6 | 1.11, 1.07, 1.07 |

What remains is the senders' signatures at 40%, the store at 19%, the ledger at 10%, and certificates and hashing at 5% each. Half the earlier cost is
about what the signatures and the commits alone take, so it needs larger batches or hints.

## Wrong guesses

- The hand-offs were thought to cost a quarter of the CPU time. Removing them saved 8%: shorter queues made commits more frequent, 0.89 per batch against 0.73.
- Halving the commits was expected to save 8%. It saved under 3%, partly because each then needed a timer.
- Synchronized gateways were expected to share one verification. The first batch of a tick starts alone, so they saved 1 to 7%.

## Not built

- **One sync per commit.** After a crash, a last write that fails its checksum is either torn, with no vote sent, or damaged after its votes left. Only a
  second write, ordered after the first, tells them apart. Copies in the same write make such damage less likely, but do not detect it.
- **Other windows for the multi-scalar multiplication.** By operation counts, the best layout saves 7% of the additions at 333 signatures, and
  under 2% of the validator. It needs sparse randomizers, and so a new soundness argument.
- **Tables of 128 multiples for the validators' keys:** an estimated fifth of a certificate, 1% in all, for 900 KB of cache.
- **Decoding one block of a record for a lookup:** an estimated 1.5% under mixed traffic, on a thread of low priority.
