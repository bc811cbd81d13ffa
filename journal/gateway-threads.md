# A gateway's threads, and what delays a batch there

## Problem

[On separate machines](time-0.5.md), replays, forgeries, overdrafts, payrolls, sign-ups and chains raised the p99 from 130 to 206 ms, with no change inside validators. Of a typical 89 ms, 25 were not traced.

Four further runs of `cluster-wallets`, with the code before these changes and one different setting in three of them, showed this:

| observation | figures |
| --- | --- |
| Two threads ran the state machine, 320 MB/s of writes, and the clients' connections | 0.9 to 1.3 cores together, on hosts that withheld up to 1.9 |
| A batch's verification | 0.5 to 1 ms, but 9 to 31 ms at p99 |
| Rayon's threads | 0.13 cores running, and 0.13 to 0.30 waiting in the run queue, where they spin |
| The gateway with the most withheld time, against the one with the least, in one run | 10 ms more of mean finality, and 6 ms more for the fastest validator's vote |
| The client's p50 above the median gateway's | 10 to 23 ms |
| In the run with a p99 of 529 ms, of which the median gateway saw 247 | The generator's pacing delay was 173 ms at p99. One of eight load hosts had twice the p99 of the others |

So most of the untraced tail was one starved load host, whose threads spent about half of their time in the client library. The slowest validator still set most of the p50.

## Method

A temporary build logged when each raw payment passed eight points, from the client's router to its verified certificate, and could turn each change off. Equal runs on the shared machine differed by a factor of ten.
So two gateways ran **side by side** in one network, on four cores each, with and without a change. Each had a sixth of `cluster-wallets` without equivocations, and a batching delay of 10 ms.
There were 13 validators with 4 down on 8 cores and tmpfs, 1,000,000 accounts, IFMA, a release build without LTO, and 8 s per run. **The load average was 60 to 120.** Every audit passed.

In one quieter run with 10 validators, a payment's mean of 23.6 ms divided like this:

| stage | mean, ms | p99 |
| --- | --: | --: |
| From the client's router to the gateway's decoder | 0.5 | 7.4 |
| Until its batch starts, of which 5 are half of the interval | 7.0 | 15.0 |
| Voting. Of that, the last write ends after 1.0 ms, and the last vote waits 1.0 ms for the engine | 11.3 | 22.7 |
| Until the certificate is encoded, behind preflights' proofs of the same poll | 1.3 | 3.0 |
| Until the client has verified it | 3.5 | 25.5 |

## Changes

Latencies are from the router to the verified certificate, as mean / p99 in ms, first without the change and then with it. Each pair is one run.

| change | pairs | from the decoder to the batch | cores |
| --- | --- | --- | --- |
| **All three below** | 42/81 to 36/64; 42/92 to 34/64; 42/74 to 38/68 | 10/29 to 7.8/18; 10.5/33 to 7.3/16; 10/28 to 7.7/18 | 1.40 to 1.43 |
| The same, while compilers shared the cores | 74/144 to 63/129; 91/213 to 80/155; 30/62 to 28/47 | 11/43 to 8.9/27; 20/99 to 12/44; 8.0/20 to 7.1/15 | 1.14 to 1.22 |
| The same, with only payments and reads | 73/156 to 65/146; 48/86 to 46/86; 63/193 to 63/204; 103/227 to 96/228 | 8.8/26 to 8.0/21; 8.9/27 to 8.4/23; 10/38 to 12/74; 19/96 to 17/67 | 1.02 to 1.14 |
| The same, with 120,000 raw payments/s each, and 4 validators with 1 down | 66/203 to 59/180; 35/69 to 33/59 | 22/105 to 19/78; 12/30 to 11/24 | 1.27 to 1.45 |
| Verifiers run every job of restricted clients, and a due batch [waits for its payments](bugs/retry-uses-up-a-batch-interval.md) | 60/136 to 56/124; with 10 validators, 25/51 to 24/47 | 12/50 to 9.7/29; 7.6/16 to 7.0/15 | 1.43 to 1.48 |
| One thread for the engine, and three for the validators' connections | 41/79 to 39/72; 39/65 to 38/66 | 8.2/23 to 7.9/19; 8.3/21 to 8.0/19 | 1.30 to 1.50 |
| Workers encode proofs, and the engine takes frames once per millisecond while payments wait | 41/75 to 38/73 | 9.0/27 to 8.4/25 | 1.50 to 1.51 |

The gain is larger beside the bad traffic than without it, which fits the observation that started this. The noise between runs was too large to confirm that observation's size.

Both sides of each pair already had these changes:

| change | effect |
| --- | --- |
| Tokio's blocking threads replace Rayon's | 100 to 200 time slices per second instead of 1,000 to 6,000, in separate runs. Their wait for a core fell to about 0.02 |
| A preflight job's size is its signatures, not its bytes | Few have one, so the job stays in the engine. Not measured alone |
| The cache's buckets of a batch are loaded in one loop | From 4.6% to under 2% of the engine's profile |
| The proofs of one preflight batch share the last hash at each height, and one count of the answers | Hashes and counts fell from 16.7 and 15.8% of a load thread's profile to 7.0 and 6.6% |

[Disputed transfers of restricted clients](bugs/restricted-disputes-delay-their-batch.md) have their own entry.

On separate machines, only an overloaded pair of runs exists so far, on hosts without IFMA, and with other changes too. The fastest validator's vote took 32 to 38 ms instead of 67 to 94, and 69 instead of 116 at the most starved gateway.

## Tried and not kept

- **Verifying a batch in the engine,** up to 2 ms and a fifth of its time, saves two wake-ups. But the preflights' batch is then built after that job instead of during it, and voting took 14.2 instead of 11.9 ms in one pair.
- **Wrong guess: the two workers are saturated.** With `worker_threads = 5` on separate machines, the fastest validator's vote took as long as before. The threads alone give little, and cost 15% more CPU time.
- **Wrong guess: sign-ups and chains cause prefix misses, and payrolls lengthen a batch.** A transfer that pays the opening fee has full addresses, and about 1% of the batches needed a second request at a single gateway. A payroll adds 25 kB to one batch in sixty.
- **A mistake in the trace.** Its first means were about 3 ms too high, because a forgery and a later payment had the same slot. The tables exclude those.

## What stands in the way

The engine uses 0.65 to 0.75 cores here, and 0.74 to 0.87 in that overload. Its turns last up to several milliseconds, so votes and certificates wait about 2 ms in all, and a batch starts 1 to 7 ms after its tick.
No part of its profile is large. Preflights' batches and proofs take 22%, of which Merkle paths are 6%; signatures about 15%; the fair queues 10%; and certificates' replies 5%. Copies of operations are spread over all of them.

Not built:

- A second engine for preflights and reads would take over half of that work. It needs a second set of connections, which undoes [one write per tick](one-write-per-tick.md).
- A proof's path repeats most of the previous one, and paths are most of the bytes that a client receives. Omitting them needs a message that clients of 0.5.0 cannot decode.
- A forger that reconnects after every eight forgeries is never restricted, and makes its batch's verification about three times as long.
