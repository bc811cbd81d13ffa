# A client's failover

[The gateway router](gateway-router.md) replaced the avoidance and the latency balancing below.

Figures are from [separate machines](separate-machines.md): 40 validators, 6 gateways, 200,000 transfers/s. Each is one run.

## Problem

Four runs collapsed, and none recovered while the load lasted.

| run | symptom |
| --- | --- |
| `cluster-peak`, one gateway killed | p99 of 9 to 14 s for over 20 s |
| `cluster-fan-in`, one gateway stalled | its clients exhausted the descriptors of the next one |
| `cluster-peak` with 60 connections, all up | p99 of 32 s; 3 million payments shed |
| `cluster-outage`, one gateway's host took 2.5 of its cores | p99 of 57 s, while the five others shed nothing |

## Wrong guess

The first suspect was the validators' hashing of a whole record for each certificate lookup. Under 13,000 lookups per second
a validator used 1.2 to 1.4 cores instead of 1.0 to 1.1, and was never the limit. The gateway's machine was: its tunnel is one
thread, which is 74% busy at 280 MB/s and passes about 400.

## Replays at another gateway

The third run was an accident. A change of the generator's thread count gave each thread three connections, so two thirds of the
20,000 replays per second reached a gateway that had not seen the transfer. A gateway's failure has the same effect for a few
seconds, and anyone can cause it on purpose. The loop:

1. Each lookup cost the driver's thread q signature checks, and four packets of its own.
2. A lookup for a sender that had paid again took f + 1 requests, each charged to the limit of 4,000 per second. So the longer
   replays waited, the more of them took 14 tokens.
3. Up to 4,000 lookups waited, and stayed admitted. The smallest admission window is 4,096, so payments were shed.
4. Each shed replay came back, and went to 30 validators again.

The test for the changes sends five sixths of the replays to another gateway, with 4 million accounts, which makes step 2 worse.

| changes | payments, p99 | replays, p99 | replays shed |
| --- | --: | --: | --: |
| Verify a batch's votes once; one validator for the lookups of a poll; 1,024 waiting | 1,078 ms | 16 s | 88% |
| The same, without coordinate hints | 97 ms | 16 s | 84% |
| With hints, no token for an answer without a certificate, and a client that avoids a shedding gateway (below) | 230 ms | 525 ms | 0.1% |

## A gateway that is too slow

The fourth run's gateway shed 4 million operations. The generator resends by itself, and the client sent every resend and every
new operation to the same home gateway. New operations now avoid a gateway after it sheds one. With 1 s of avoidance,
on the same machines, the whole outage run had a p99 of 519 ms and no unfinished payment.

The slow gateway's clients still waited several times longer than the others. A gateway sheds only when it is 200 ms behind, and the client does not compare latencies.
[Choosing gateways by latency](#choosing-gateways-by-latency) came later.

## What still collapsed

`cluster-peak` with 40 million accounts, through 13 validators cut off, slow and lying, and then a gateway killed:

| gateways | hints | avoidance | replays sent to another gateway | p99 | unfinished payments | collapse |
| --: | --- | --- | --- | --: | --: | --- |
| 6 | on | 1 s | none | 22 s | 35,759 | after the partition healed |
| 6 | on | 50 ms | two thirds | 19 s | 20,728 | at the end of the slow phase |
| 6 | off | 50 ms | two thirds | 455 ms | 0 | none, but p99 is 0.7 to 4.7 s from 5 s after the kill to the end |
| 10 | on | 50 ms | four fifths | 166 ms | 0 | none |

With hints, six gateways use three quarters of their tunnels before any fault. Once they shed, goodput stays at about 95% of the offered
rate, and the backlog grows. Three things appear to sustain that; they were not separated.

- Avoidance moves transfers away from their home gateway, so their replays miss its cache. That is why it now lasts 50 ms. The change
  was not measured alone, because the generator's connection count changed between the two runs.
- A certificate holds each vote's set of refused indexes. Longer batches contain more replays, so each fetched certificate grows, and a
  gateway received 41 to 45 MB/s instead of 17.
- A shed replay goes to 30 validators again before its lookup.

## The causes of that collapse

A run with 8 million accounts, 13 validators down and one starved gateway collapsed within 5 s, without any fault: p99 3.2 s, 16,660
arrivals unfinished, a quarter of the replays refused. Gateways sent 266 MB/s, against 171 in the same run without replays. Reading the path of a replay
gave four amplifiers, of which the list above had guessed one.

| amplifier | change |
| --- | --- |
| A fetched certificate was charged to the cache as its whole batch. By calculation, 2,700 lookups a second emptied a cache of 30 s in 1 s, so every replay missed. | It is charged for its own outputs. |
| A replay whose sender had paid again took 14 lookups in a row. That outlasted the deadline, so it came back, older still. | A refusal hint says so, and f + 1 of them end it without a lookup. |
| A lookup took a token although its batch's votes were already verified. | It returns the token. |
| A shed lookup was voted on again. | The gateway remembers 32,768 of them. |

With all four and without hints, on other machines of which one validator's was starved, the same run had a p99 of 249 ms and nothing unfinished. They were
not measured one by one. Fetching a batch's votes once was not needed.

## Choosing gateways by latency

A trace showed batches of 24 ms at good gateways and 42 to 64 ms at one whose host took 3 cores. A sixth of the payments went there, and
set p99. A busy client now compares latencies, and moves accounts away by address. One run switched that on and off every 8 s, while hosts
starved three of the six gateways:

| balancing | p50, median second | p99, median second |
| --- | --: | --: |
| off | 38 ms | 819 ms |
| on | 68 ms | 248 ms |

The median rose because the three good gateways reached 450 to 580 MB/s. Two more causes of that showed in the trace:

- **Two thirds of their batches widened.** A replay that races a slow gateway's certificate splits the voters, and one such transfer sent its
  whole batch to all 40. Up to a sixteenth of a batch is now retried instead. Later runs of `cluster-peak` widened 3 to 5%, faults included.
- **Every gateway diverted the same accounts**, which met at the one that had never been slow. Each now looks at another byte of the address.
  No gain showed: the busiest gateway sent 270 to 450 MB/s in the phases of one run, and 210 to 475 in the next.

A gateway that sheds earlier was rejected on paper: it cannot tell its own delay from one that all gateways share.

## Other changes

These come from reading the code, and their gains were not measured alone. The old build did not collapse again when a gateway was
killed in a 40 s run (p99 96 ms), so the cause of the first run is inferred.

- **The sweep visited every open operation every 20 ms.** With 80,000 of them and no gateway, a generator thread fell half a
  million arrivals behind. A heap of due times replaced the scan.
- **A busy client moved all of a failed gateway's load to one other.** From 32 open operations, the address selects the fallback.
  A light client keeps one fallback, because each further one is a connection, and closes it after 10 s without use.
- **One unknown tag sent a whole frame's transfers to the next gateway**, which had to look each one up. The client now asks the
  same gateway once more.
- **A replay kept its batch open until the hedge**, which sent the batch to validators that had applied it, and penalized their
  refusals.
- **A gateway refuses clients before its descriptors run out**, and without a handshake.

## Fan-in

100,400 clients on 200 one-core machines, 12 gateways: p99 77 ms. With one gateway paused for good, its 8,333 clients spread over
the 11 others, which then had 9,061 to 9,125 connections. Per-second p99 was 0.44 to 0.65 s for five seconds, because each client
finds the silence by its own 500 ms timeout. No run reached a gateway's connection limit.

## The 20 s refusal

At twice the capacity, the first refusal of a shed payment took 20 s at p99. The figure counted from the scheduled arrival, and so
included the time for which the arrival waited in the generator for its sender's previous transfer. It now counts from the first
attempt.

## Certificates beside a transfer that has timed out

A `Final` had one Merkle cover for all of a connection's transfers in a batch, and the client supplied the leaves. After an outage
longer than its 10 s timeout, many messages name a transfer that it has dropped. It discarded each such message and asked for the
other transfers again, which added load while more of them timed out.

| option | verdict |
| --- | --- |
| Keep the ids of ended operations in the client | Not built. It needs a retention time and a memory bound, and fails again beyond either |
| One Merkle path for each transfer | Not built. It costs a hash for each level of the tree and each transfer |
| Send each transfer's id in `Final` | Chosen. It costs 32 bytes beside the 5.6 kB that a gateway sends per transfer, and the repeated request is deleted |

The runs had 40 validators, 2 gateways, 2 million accounts and 10,000 payments/s for 45 s, with 14 validators paused for 12 s. They
used development builds, alternately, on 32 cores that also compiled other code. The generator was changed to
`resend_overloaded = true`, the client's default. Times count from the end of the outage.

| build | load average | certified in the first 10 s | first second whose arrivals have p50 under 1 s | unfinished |
| --- | --: | --: | --: | --: |
| before | 35 | 38,000 | 16 | 25,135 |
| after | 48 | 213,000 | 2 | 0 |
| before | 114 | 23,000 | 15 | 59,873 |
| after | 142 | 93,000 | never | 131,387 |
| before | 105 | 33,000 | 16 | 0 |
| after | 86 | 206,000 | 4 | 0 |

The fourth run had no spare capacity: its p50 was 0.4 s before the outage, and its median pacing delay 9 s.

The first attempts to reproduce this showed no difference, with 4, 10 or 40 validators. The unchanged generator resends a shed payment
itself, as a new operation, so few operations reach their timeout. Its p99 stays high for about 40 s in both builds, because it limits
resends to a quarter of the rate; its p50 is under a second at once.
