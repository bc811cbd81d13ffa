# Rounds, and one hand-off for a batch

## Problem

With 13 of 40 validators down, every payment waits for the slowest of 27. On [separate machines](time-0.5.md) the median validator used 1.6 to 1.8 cores, and the goal is 1.0.
A batch changed threads four times: socket, state, worker, state, store. In one run of `cluster-wallets`, a validator had 11,000 context switches per second.

The slowest host of that run lost 1.5 of its 4 cores, and had 0.4 idle. Its mean times were 3 ms to admit a batch, 6 in the queue, 12 to verify and 20 to commit.
**After the load had ended, its commits still took 12 ms.** Such a host takes 2 to 3 ms for each wake-up, so latency follows the number of sleeps on a batch's path.

## Method

The [replay](../experiments/validator-replay/README.md) with `--preflights`: one validator of 40 on 4 cores of a virtual AMD EPYC with IFMA, 8 million accounts, 5 s. The machine's other
cores ran compilers, at a load average of 45 to 120. That makes a core slower than those of the separate machines, and one build's CPU time varies by 5%.
Only the start has link-time optimization. Every audit passed.

- **Quiet:** 200,000 payments/s, and no time taken.
- **Paused:** 140,000/s with `--steal-percent 30 --max-burst-ms 20 --pin-threads`. A thread cannot avoid a burst. That gives the slowest host's 20 ms at p99 for one wake-up.

## Roofline

Cores at the peak. The limit is an estimate from the [kernel's roofline](signature-verification.md), from 16 ns for a block of SHA-256, and from 60 ns for a lookup's two cache misses.
The measured column is from profiles of two of the separate machines before this change.

| work per second | limit | measured |
| --- | --: | --: |
| 206,000 signatures with hints, and 600 certificates | 0.14 | about 0.3 |
| 2.6 million blocks of SHA-256, for batches and preflights | 0.04 | 0.07 |
| 1.3 million lookups, and 600,000 changes of rows | 0.10 | about 0.2 |
| 64 MB of TLS, and its decoding | 0.04 | about 0.1 |
| 100 commits, and 1,200 signatures | 0.04 | about 0.15 |
| Side traffic and snapshots | | about 0.35 |
| Wake-ups, interrupts, the allocator and copies | 0 | about 0.35 |

**The premise that most of the cost is per batch holds only at low rates.** At the peak, batches already share jobs and commits: on the separate machines, doubling the gateways' delay saved 8%.
No function outside the signatures has over 5% of the time.

## Options

Single runs, unless a cell has several. A cell has the cores, and the vote's p50 / p99 in ms.

| design | quiet | paused | quiet, 22,500/s | switches per second, quiet |
| --- | --- | --- | --- | --: |
| The start | 1.77, 5.7 / 9; 1.71, 8.7 / 15 | 1.23, 25 / 76; 1.14, 20 / 56; 1.16, 22 / 63 | 0.91, 1.8 / 5.6 | 9,400 |
| The state thread reads the sockets in rounds of 5 ms, and runs jobs below a load of 50% | 1.49, 15 / 96 | 1.02, 58 / 169 | 0.53, 6.0 / 13 | 2,200 |
| The same, with every job on a worker | | 1.07, 40 / 115 | | |
| A socket thread with rounds of 4 ms | 1.48, 7.3 / 13 | 0.99, 27 / 73 | 0.56, 6.3 / 143 | 4,300 |
| **With the shared state machine and the worker's commit** | 1.53, 11 / 219 | 1.17, 21 / 69; 1.13, 18 / 63; 1.11, 19 / 64 | 0.47, 4.8 / 7.5 | 2,600 |
| The same, but only store threads commit | | 1.08, 19 / 60; 1.14, 23 / 66; 1.18, 20 / 65 | | |
| The same as the last but one, without rounds | 2.01, 4.2 / 10 | 1.17, 15 / 55 | | 8,000 |

The p99 of 96, 143 and 219 ms are from runs in which the shared disk stalled. The second and third rows lost another 0.2 to 0.9 cores to the machine's own hypervisor when paused.
At 520,000 payments/s the start used 3.55 cores with 27 / 57 ms and shed 12,000 direct votes. The kept design used 3.60 with 25 / 49, and shed 260.

Three later alternating runs of the quiet case had compilers on the validator's own cores too. The kept design then also had the cheaper handling of direct votes.

| | cores | vote p50, ms | p99 | switches per second |
| --- | --- | --- | --- | --- |
| The start | 1.61, 1.64, 1.77 | 10.0, 9.1, 8.5 | 28, 25, 19 | 10,300, 10,100, 9,700 |
| The kept design | 1.69, 1.52, 1.64 | 11.9, 13.0, 12.6 | 33, 32, 29 | 3,700, 4,000, 4,200 |

**So at the peak the saving lies between the noise and 13%, the p99 is no better, and the goal of 1.0 cores is missed.**

**Rounds.** The socket thread sleeps until 4 ms after it last woke, in proportion to its load from 10 to 25%. An idle validator does not wait. A round's reads share one job, and their replies
join the commit of its votes, so a gateway gets one write. Side traffic wakes nobody while rounds follow each other. They replace the earlier interval between jobs.
Rounds save the CPU time, and cost 2 to 5 ms.

**The shared state machine.** [A mutex](state-thread.md) collapsed on busy hosts because threads waited for it. Now a thread queues its input and only tries the lock. If that fails, the holder
takes the input. A thread leaves after 2 ms, or as soon as it has a commit or a job of its own, and the state thread takes the rest. Threads of low priority never hold it.
On paused processors that wins back the latency of the rounds. The state machine is unchanged, and so still deterministic.

**Not measured alone:** the most recently idle worker gets the next job; a preflight's list of recipients is reused, which saves 200,000 allocations per second;
and changes without a vote wait up to 30 ms instead of 10 for a vote that is being verified.

## Background work

A checkpoint pauses for 100 ms whenever a step finds a vote that has waited 30 ms. Its pauses total at most a quarter of the turn: with f validators down, the quorum needs
this signature, and a failed turn makes all validators repeat the work. It does not pause while pruning waits for it. While side traffic is limited, a snapshot takes a step
every 20 ms instead of every 4 to 12, and the scrub reads at an eighth of its rate. A snapshot cannot stop, because it copies every account that changes before its turn.
The effect on `cluster-checkpoints` was not measured.

## Wrong guesses

- One thread for sockets and state was to have the lowest latency on paused processors, having the fewest wake-ups. It had the highest. It was 40 to 60% busy, so each pause
  took long to recover from, and the resulting backlogs shed side traffic.
- Rounds were to halve the CPU time. They saved at most 16% at the peak.
- Rounds of 10 ms saved 4 to 7% more than those of 5, and those of 3 ms as much as those of 5, because a round's work took longer than 3 ms on this machine.

## What stands in the way

- **A commit sleeps four times:** for the write and the flush of the frame, and then of the watermark. Issuing both together would let a power loss keep the watermark without
  its frame, which looks like a lost vote. A copy of the frame in the watermark's file would resolve that, but a power loss could then tear both, which today proves damage. Not built.
- The rest of the CPU time is per payment, and spread over many functions. Wider windows for the signatures lose by operation count below about 4,000 per job.
  Lookups wait for nested page walks, and are prefetched already.
