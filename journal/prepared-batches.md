# Prepared batches

## Problem

With 13 of 40 validators down, every payment waits for the slowest of 27. At release 0.4.0 a vote and its certificate held the state machine
for about 1.6 µs per payment, decompressing recipients took 9% of a validator, and coordinate hints were off by default. The goals were 0.5 µs
of serial time, and 0.6 times the CPU time of 0.4.0 in the [replay](../experiments/validator-replay/README.md).

## Design

**Rows.** A row has no room for a sequence lock's counter. Every change of a balance raises the next sequence or the credit count, so those
two are the version, and the sequence `u64::MAX` marks a write in progress. A reader that checks only the sequence can be torn by a credit,
so the loads of the credit count enclose it. The lock table's flags are briefly clear while a lock moves to the archive, and so "the slot is
used" is a bit of its own, which the debit clears in the same write. The table publishes its finder itself, in place of a copy every 250 ms.

**Preparation.** A worker resolves, runs the rules and encodes. While a sender's sequence stays the same its balance only grows, so the state
thread confirms a result by comparing the sequence, and repeats no rule. Openings, several outputs, payments to oneself and a changed sequence
take the general path, transfer by transfer. Certificates reuse the batch's preparation, and records get one from their verification job.

**Recipients.** Checking a key only when its account opens would admit the invalid accounts of a genesis, an endorsement or an earlier release.
A stored list of those needs a migration and a scan of every key. Instead, an account with a debit is a curve point, and one bit in memory
remembers each other key that has passed.

**Hints on demand.** A validator whose verification jobs occupy a fifth of its workers' time says so when a gateway asks, until that falls
below 8%. Gateways of release 0.4.0 never ask. A flag in the vote would have changed a message that they decode.

**Larger jobs.** In the same state, jobs of under 768 transfers start at most every 4 ms.

**The cache.** Under mixed traffic every batch kept a refused leaf, and so cycled through 64 MiB of cold memory. It now leaves if every vote
of its certificate refuses the remaining leaves. This was not measured by itself.

## Measurements

One validator of 40 with 16 million accounts, on 4 cores of a virtual AMD EPYC with IFMA, of which a quarter is taken. The mixed traffic has
1.6 million payments at 200,000/s. Every audit passed. Release 0.4.0 has link-time optimization, and **the other builds do not.**
The machine's other cores were saturated, and runs of one build differ by up to 5%.

The first series has single runs, with one state thread, and without the later changes to side traffic and commits.

| build | CPU, s | vote p50; p99.9, ms |
| --- | --: | --- |
| 0.4.0 | 16.0 | 9.4; 33 |
| Prepared batches, recipients and the cache | 15.8 | 14.2; 64 |
| With hints on demand, which 93% of the batches got | 14.7 | 17.2; 89 |
| With a job interval of 3 ms | 13.4, and 13.9 under `perf` | 9.6; 31 |
| With 5 ms, and parallel jobs from 1,268 transfers | 12.6 | 11.6; 28 |

The second alternates, with reads on workers and pipelined commits. Its last run is the default; the others set the hints.

| build | CPU, s | vote p50, ms | p99.9 |
| --- | --- | --- | --- |
| 0.4.0 | 15.3, 15.6, 15.7, 15.5, 15.2 | 18.4, 12.1, 9.7, 12.0, 9.3 | 98, 44, 43, 271, 40 |
| 4 ms, without hints | 15.5, 15.4, 15.3 | 18.3, 19.4, 20.0 | 68, 84, 99 |
| 4 ms, with hints | 13.5, 13.5, 14.1, 13.4 | 10.7, 10.6, 12.3, 10.0 | 154, 31, 38, 25 |
| 4 ms, with hints on demand, which 93% of the batches got | 13.2 | 9.6 | 27 |

With `QUORUMPAY_CPU=avx2` at 80,000 payments/s, in single runs, 0.4.0 took 17.0 s with a p50 of 45 ms, and this design 16.3 s with 17 ms.

**The CPU time is 0.87 times that of 0.4.0, which misses the goal.** The profile with hints and 3 ms gives, in µs per payment:

| work | µs |
| --- | --: |
| Workers: buckets of the senders' signatures | 1.7 |
| Workers: lookups, which miss the cache four times; hashing; recipients and missing hints | 0.35; 0.25; 0.35 |
| Connections: TLS, decoding and the votes of certificates | 1.3 |
| State thread, in all | 2.0 |
| Of that, the ledger's functions for locking and applying, with all of the thread's copies | about 0.5 |
| Store | 0.8 |
| Workers of the side traffic | 0.9 |

The serial figure is a sum of samples by function, and omits the allocator and the vote's signature.

## Wrong guesses

- Preparation was expected to save CPU time as well. Without hints, the total equals that of 0.4.0. These runs do not separate it
  from the new threads, or from the missing link-time optimization.
- Looking up a catch-up record's accounts only on the worker seemed harmless. Records that are prepared together then kept the full addresses
  of accounts that an earlier one opens, and three tests of relays failed. The ledger now encodes such transfers again.

## Not built

- **Signing a listed gateway's vote on a worker.** The body has the log position and the view, which only the state thread knows. The signature
  takes 0.03 µs per payment in batches of 333, less than a further hand-off.
- **Randomizers of 64 bits.** By operation counts they save 11% of the bucket additions, and weaken the bound on a forgery to 2^-64 per attempt.
