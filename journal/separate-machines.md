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

### A trace of each batch

A temporary build logged the stages of one batch in eight at gateways and validators, with 13 validators down. The table has the means, in ms,
for the validator whose vote completed the quorum. Settings changed every second within a run.

| run | network and tunnels | wait for the state thread | wait for a worker | verification | lock | commit | sum |
| --- | --: | --: | --: | --: | --: | --: | --: |
| a good gateway, data on the volume that can lose power | 7.3 | 1.3 | 1.8 | 5.3 | 0.9 | 7.2 | 24 |
| the same with hints | 9.8 | 1.0 | 2.0 | 3.2 | 0.8 | 7.5 | 25 |
| a starved gateway | 26.7 | 1.2 | 1.6 | 5.5 | 0.8 | 6.2 | 42 |
| the same with hints | 37.4 | 1.0 | 1.9 | 3.6 | 1.0 | 5.1 | 50 |
| one validator's host takes a core; plain disk | 15.5 | 4.1 | 3.0 | 10.0 | 1.4 | 8.1 | 42 |
| the same, with a job for each batch | 15.1 | 3.7 | 2.4 | 4.8 | 1.3 | 10.1 | 38 |
| 40 million accounts, little steal | 9.9 | 4.2 | 1.2 | 3.1 | 0.8 | 6.1 | 26 |

A typical validator needs 3 to 5 ms for all of its stages, with a commit of under 1 ms. The slowest of 27 needs 15, and it is a different
one from minute to minute. One whose host left it 1.4 cores could not keep up at all, and goodput fell to 165,000/s: that is a 14th fault.

| change | gain |
| --- | --- |
| Hints are off by default | A quarter less traffic. No change at a good gateway, 8 ms at a starved one. |
| A batch goes to an idle worker at once | Rows 5 and 6. The slowest twentieth fell from 133 to 90 ms. |
| A gateway's certificates are verified by the receiving thread | The state thread fell from 0.37 to 0.25 cores, in separate runs of `cluster-equivocation`. |
| Liars split a batch once at most | 11 certificates became 2 in a driver test. No gain on the machines: 145 and 137 ms while 13 lied. |
| Known forgers get one record in 100 ms | 92 ms instead of 137 while 13 lied, in separate runs. A trace had shown that their cost was bytes. |

| no gain beyond the noise | p99, median second, ms |
| --- | --- |
| Never doubling the batch delay | 73 against 79 |
| Then sending certificates with the next batch, before or after it | 68 and 75 |
| Reads half a tick after votes; staggered gateways; a delay of 7 ms | 76, 79 and 82 |
| Workers at niceness 4 and 9 | 112 and 117 against 101 |

What remains is the slowest machine and the tunnels: the echo's p99 alone is 14 to 36 ms above its p50, and the target allows 25 for
everything. Next: overlap the watermark's sync with the next commit, send read replies as varints (7% of a gateway's bytes), and look up addresses on
workers, which is at least an eighth of the state thread at a million transfers per second.

## Wide area

Gateways, clients and ten validators share a region; the others are 30, 90 and 150 ms away. The first attempts missed
`--start-at`, because the shards read their senders' state across regions. New networks need no such read.

| p50 and p99 in ms, 20 s | `bbr` | `cubic` |
| --- | --- | --- |
| no loss | 119, 219 | 116, 153 |
| 0.1% loss | 117, 194 | 120, 169 |

The first figure for `bbr` had a load machine that lost two cores. At most 2% of the batches widened, and the buffers needed no change.

A later trace put 100 ms of a batch's 105 in the network, against an echo of 93, and 4 in the validator. The tail is in the gateways' and clients'
tunnels: p99 is 30 to 40 ms above the echo's p99. Six spare votes made it worse (203 against 170 ms).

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

At 1,100,000 transfers/s with 8 cores, goodput fell from 1,000,000 to 425,000 within 8 s. A validator's budget held 115 ms of work, and gateways
shed only at 200 ms. So rejections came first, and gateways answered them by widening: their traffic rose from 270 to 440 MB/s. With four
times the budget, on other machines, 1,232,000/s gave 745,000 to 1,090,000, and two sampled gateways widened 1% of the run's batches. That is still below 90%
of capacity in some seconds. Slow validators fall behind and decline records; shrinking the window on those declines is the next step.

## Catch-up

570,000 transfers/s at first, limited by the relay's windows ([catch-up.md](catch-up.md)), and then 1.1 million. The state
thread is now 78% busy, with records of 170 transfers. Live records are declined and fetched again, so the net gain is
200,000/s less. A later run took 154 s instead of 175, at the same gross rate; 11 of the 13 were current by second 138. Its live p99
rose from 242 to 586 ms during catch-up, with one gateway whose host took 1.5 cores on average.

[Compact records](catch-up.md#third-round-genesis-indexes-on-the-wire) gave 1.4 to 1.6 million/s with the traffic of `cluster-peak`, but p99 still rose from 94 to 147 ms,
and a gateway's traffic from 198 to 282 MB/s. All of that went to validators that could not use it: each declined record was sent twice, one minor penalty
widened a batch to them, and their rejections were answered with resends. After those three changes, the full outage took 77 s at 2.1 million/s, and p99 was 91 ms
before the restart and 86 after it. A gateway's traffic still rises by a third, probably as the first validators become current.

## A gateway fails

[client-failover.md](client-failover.md) has the collapses after a gateway's failure, and the fan-in run.

## What these changes cost on one machine

`3feb26e` and `8ed5439` alternated on a quiet 32-core machine without IFMA, three runs each. Every audit passed.

| workload, rate scale | figure | before | after |
| --- | --- | --- | --- |
| `retail`, 1 | p99, ms | 203, 129, 207 | 203, 125, 115 |
| | validator µs | 11.6, 11.2, 11.6 | 11.6, 11.1, 11.3 |
| | generator µs | 27.8, 26.9, 28.8 | 30.9, 28.3, 28.4 |
| `outage-short`, 0.6 | slowest catch-up, s | 7.9, 5.5, 5.6 | 5.5, 4.6, 5.7 |
| | p99, ms | 875, 308, 285 | 359, 504, 693 |
| `byzantine`, 0.3 | p99, ms | 765, 838, 345 | 746, 733, 1,336 |
| | unfinished arrivals, the attackers' included | 3,899, 3,804, 1,581 | 5,434, 8,457, 8,065 |

The latencies overlap. The last row is worse in every pair, and those runs did not record it by source. One pair on 12 cores with IFMA, against
`b1b60bf`, had only equivocations unfinished: 4,780 before and 1,402 after.

## Wallets at the peak

The question and the first runs are in [witnesses.md](witnesses.md). Each row is one run of 20 to 30 s on unselected hosts, and **each commit had other hosts**, so the rows do not separate the code's gain from theirs.

| commit | change | floor p99, ms | with wallets, per second | raw, per second |
| --- | --- | --- | --- | --- |
| `218b9e8` | | 66 | 69,000 | 170,000 |
| `21aab85` | [No single signatures for reads](wallet-traffic-cost.md) | 122 to 141 | 145,000 | About 165,000, and all in a second run |
| `7aa8550` | [Slow start](slow-start.md), and a tenth of a core for [side traffic](side-traffic-budget.md) | 39 to 104 | All; `finality` p99 263 ms, `retail` 430 | All; p99 461 ms |
| The same | `coordinate_hints = false` | | All; 310 and 512 ms | All; 415 ms |

The default for hints stays: one run each shows no difference. The [full-length runs](figures-0.4.md#the-peak-on-separate-machines) followed on the last hosts, and were worse with wallets than the short one.

**A step from idle.** Before the slow start, a gateway's window took 8 s to open. That left a backlog of about 700,000 payments, which a capacity of 225,000/s cleared only at the end of the run. Its p99 of 10 s
looked like a collapse.

**What limits it now.** In the run that settled 173,560/s, one host withheld 1.9 cores on average, and its validator completed most quorums. A vote there took 22 ms until its admission, 73 in the queue, 70 in verification and 59 in the commit.
The median host was 2.3 to 2.5 cores busy with wallets, and 1.7 to 1.8 without. Preflights raise a validator's input from 49 to 78 MB/s, and its tunnel's cost with it. Address prefixes in preflights are untried.

**Wrong guess.** Runs with equivocators ended without a report, which looked like slots that never converge. The shards had not been given `--down`, and waited two minutes for the 13 stopped validators.

## Faults at the peak

**Questions that one machine cannot answer.** Does the new commit path lose a vote in a real power loss at the peak? Do the flash sale and the ten-minute outage
meet their limits with the new threads? What does a continent's distance add? Do validators of 8 cores hold a million transfers per second?

`617679e` ran on 40 unselected hosts with 6 gateways and 6 load generators. [docs/performance.md](../docs/performance.md#faults-at-the-peak) has the results.

**The same mistake three times.** Two flash sales and the outage ended without a report, because the hosts were stopped 45, 150 and 70 s after the load. The generator was still resolving the attacked
slots, which waits for a slow liar in each of up to eight scans. The outage's figures therefore come from the shards' progress lines and the validators' metrics, and its audit is `quorumpay audit` after a restart.

A third flash sale, at `0bbab1d` with 8 load generators, was given the 320 s that it needed. Its first two attempts had a p99 of 120 and 96 ms in the median second, and of about 1 s in the worst.

**The disk.** The runs of the previous section kept their data on a loop device that can drop unsynced writes, and so did their floor. These use it only for the power loss.

## A million transfers per second

`cluster-million` at `120ac4b`, once: 27 validators, 20 gateways and 10 load generators, all of 8 cores, with a floor of 78 ms. The rate held for 88 s, with a backlog of up to a second once. Then one
host withheld 4.6 of its validator's 8 cores for over 12 s, and the rate fell to about 300,000/s. The remaining capacity of about 1,100,000/s did not clear that backlog.

| threads of the median validator | cores at 1,000,000/s |
| --- | --: |
| Workers: signatures, prefixes and hashes | 1.64 |
| State | 0.47 |
| Sockets | 0.38 |
| Commits and snapshots | 0.34 |

**Partitions inside a validator are not built.** The state thread was 81% busy at that rate in release 0.2, and is now 47% busy, so it limits a validator at about 2,000,000/s.

**The next tenfold step,** by calculation: at 10,000,000/s a validator needs 17 cores of workers, five state threads, four socket threads and 1.8 GB/s of input. Gateways send 30 to 50 GB/s in all, because
each transfer goes to every validator. So partitions come first, and then the network.
