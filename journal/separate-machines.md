# Runs on separate machines

40 validators on 4-core machines, 6 gateways and 4 load generators on 8-core ones, 40 million accounts. The machines are
virtual, their traffic goes through user-space tunnels, and their hosts took up to two of a machine's cores away
(`steal`). Several networks ran at once during some runs, which made that worse. Each figure is one run.

## First touch of memory

A validator took 17 to 22 s to start. Touching 2.5 GB for the first time takes 7.7 s there, against 0.5 s locally. Building
the index shard by shard gave 7 to 12 s from genesis; [restart.md](restart.md) has the later steps.

## The latency tail

With all validators up, p50 was 21 ms and p99 60 ms. An empty TCP handshake under that load took 2 to 3 ms at p50 and 6 to
12 ms at p99 on each of the two hops. A batch took 14 ms on average, of which a commit was 1.4 ms. The guess that allocator
page faults caused the tail was wrong: without purging, p99 stayed at 60 ms.

With 13 down, every payment waits for the slowest of 27 machines. Six gateways at 5 ms send 1,200 batches a second, and
their clocks are not aligned, so a validator spends 6 µs per transfer. The batch delay followed the median validator's
queue, which hid the slowest; it now follows the q-th.

### Where the time goes

A second series used 4 million accounts and runs of 20 to 56 s, with the traffic of `cluster-peak`. A one-byte echo ran beside
the load, from a gateway's machine to every validator's and to the load machines.

- **Reads take as long as payments** (p99 68 against 71 ms), so signatures and `fdatasync` are not the tail.
- **A gateway's tunnel is one thread**, 74% busy at 280 MB/s. Under load the echo to the 27th validator took 5 to 11 ms at p50
  and 13 to 34 ms at p99, and the one to a load machine 3 to 6 and 9 to 19 ms.
- **Hosts set the tail.** A gateway whose host took 1.5 cores had a mean finality of 44 to 81 ms while its peers had 14 to 30.
  With 13 down, the fastest validator answered a batch in 4 to 6 ms and the slowest in 15 to 40. The affected machines changed
  within minutes, so replacing them would not help.

Consecutive runs differed more than the settings did. So one build changed its settings every second, in a cycle of eight, for
56 s. The table has the medians of the per-second p50 and p99 in ms, with six gateways. Staggered gateways divide the delay
evenly between them.

| delay | ticks | coordinate hints | all up | 13 down |
| --- | --- | --- | --- | --- |
| 10 ms | aligned | on | 31, 54 | 44, 83 |
| 10 ms | staggered | on | 31, 60 | 46, 77 |
| 5 ms | aligned | on | 33, 63 | 46, 77 |
| 5 ms | staggered | on | 33, 60 | 45, 79 |
| 10 ms | aligned | off | 28, 45 | 47, 73 |
| 10 ms | staggered | off | 32, 50 | 47, 92 |
| 5 ms | aligned | off | 32, 59 | 53, 87 |
| 5 ms | staggered | off | 33, 74 | 49, 97 |

Hints cost a gateway 65 MB/s and save a validator 0.1 to 0.15 cores: they lose with all up, and win at p50 with 13 down. They
stay on. A delay of 10 ms is no worse than 5 with six gateways. With twelve it is better (p99 61 against 112 ms; without hints
100 and 77 against 143 and 107), so the default now follows the number of gateways. The step to 20 ms at 16 gateways is an
extrapolation.

| also tried, one run each | result |
| --- | --- |
| 12 gateways of 4 cores instead of 6 of 8 | p50 28 instead of 32 ms, but a host that takes 1.9 cores hurts more: p99 89 to 215 ms with 13 down, against 79 |
| Doubling the delay only after 200 ms of queueing, or never | p99 215 and 131 ms, against 159. Within the noise, so the simpler rule stays |
| 6 worker threads; 6 spare votes; a delay of 3 ms | p99 137, 68 and 87 ms, against 67 |

## Wide area

Gateways, clients and ten validators share a region; the others are 30, 90 and 150 ms away. The first attempts missed
`--start-at`, because the shards read their senders' state across regions. New networks need no such read.

| p50 and p99 in ms, 20 s | `bbr` | `cubic` |
| --- | --- | --- |
| no loss | 119, 219 | 116, 153 |
| 0.1% loss | 117, 194 | 120, 169 |

The first figure for `bbr` had a load machine that lost two cores. At most 2% of the batches widened, and the buffers needed no change.

## Congestion collapse

In the first full outage run, goodput fell to 15,000/s at second 820 and stayed there with all validators up. Gateways
batched ten transfers for each one certified, and validators held up to 3 million locks. The loop:

1. Batches filled the send queues and admission budgets, so certificates were refused too.
2. A validator that lacked certificates refused part of each batch, and locked the rest.
3. Gateways retried those at all 40 validators. Rejections come back fast, so their windows stayed wide open.
4. Live requests outweigh catch-up 8 to 1, so nobody caught up.

Three changes, made together: certificates have reserved room in both queues; a validator that keeps declining live
records while its relay makes progress refuses whole batches; and the window also shrinks with batch duration. The second
reverses a decision in [snapshots-and-locks.md](snapshots-and-locks.md), with a trigger that needs both conditions to last.
The next full run had no payment over 0.5 s.

`cluster-peak` with 5 ms batches, while 750 other cores were busy on the same hosts, still degraded to a p99 of 27 s when 13
validators were cut off, although it kept 197,000/s. With 10 ms batches and less contention it held. Which of the two
mattered was not separated. With less contention, 5 ms held with 13 down (p99 82 ms): the delay doubled by itself.

## Catch-up

570,000 transfers/s at first, limited by the relay's windows ([catch-up.md](catch-up.md)), and then 1.1 million. The state
thread is now 78% busy, with records of 170 transfers. Live records are declined and fetched again, so the net gain is
200,000/s less. A later run took 154 s instead of 175, at the same gross rate; 11 of the 13 were current by second 138. Its live p99
rose from 242 to 586 ms during catch-up, with one gateway whose host took 1.5 cores on average.

## A gateway fails

[client-failover.md](client-failover.md) has the collapses after a gateway's failure, and the fan-in run.
