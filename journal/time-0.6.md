# Where the time goes in release 0.6.0

## Questions for separate machines

One machine cannot carry 27 validators at the peak, and has neither a network's cost per packet nor steal time. So 41 hosts run `cluster-wallets` to answer:

1. Do the figures of [release 0.5.0](time-0.5.md) repeat after the fixes, and which functions and threads take the time on such hosts?
2. How far are the changed builds from the floor, in alternation with `9e626358`?
3. Do an overload and a checkpoint still let payments wait for many seconds?

## Method

The hosts and the floor are those of [the earlier table](time-0.5.md): 27 validators of 4 cores, 6 gateways and 8 generators of 8, 40 million accounts and default settings. They were virtual and unselected, and had IFMA.
The new build is `9132c3e3`. Later commits change how shed transfers are kept, and bound a read's wait at a gateway. A floor is the median over the six gateway hosts. Every audit passed, nothing honest was unfinished, and no attacked slot was certified.

## Against the limit

| run, in order | floor, p50 / p99 in ms | signed transfer to certificate | p99 over the floor | the median validator: process; kernel, cores | its threads' wait for a core, s/s | highest steal time of a validator, cores |
| --- | --: | --: | --: | --: | --: | --: |
| new | 14 / 45 | 98 / 491 | 11 | 1.53; 0.92 | 1.3 | 1.1 |
| 0.5.0 | 14 / 93 | 207 / 4,116 | 44 | 1.70; 1.02 | 2.0 | 1.1 |
| new, without equivocations | 27 / 115 | 112 / 362 | 3.1 | 1.23; 0.66 | | 2.2 |
| new | 18 / 102 | 96 / 325 | 3.2 | 1.43; 0.83 | 1.0 | 0.8 |
| 0.5.0 | 27 / 102 | 86 / 259 | 2.5 | 1.74; 1.07 | 2.1 | 0.7 |
| new | 16 / 83 | 152 / 1,967 | 24 | 1.41; 0.83 | 1.1 | 1.3 |
| 0.5.0 | 21 / 91 | 162 / 1,220 | 13 | 1.63; 1.00 | 2.0 | 1.8 |

**A validator takes 16% less CPU time and 10% fewer bytes, and a gateway 12% more CPU time. No gain in latency is shown:** the median p99 fell from 1,220 to 491 ms, but 0.5.0 had both the best run and the worst. Every run misses the target.
The attack still costs a validator about 0.2 cores, and its kernel 0.2. Its effect on the p99 is unknown, because the one run without it had the worst host.

## Phases

The best run of the new build. A cell has the median host, the host at 90% and the last, in ms.

| phase | typical request | slowest 1% |
| --- | --- | --- |
| Gateway: admission | 3.0 / 5.1 / 5.1 | 47 / 64 / 64 |
| Gateway: verification | 1.0 / 1.3 / 1.3 | 20 / 39 / 39 |
| Validator: receipt | 0.4 / 0.7 / 0.8 | 5 / 10 / 30 |
| Validator: queue | 0.3 / 0.6 / 1.0 | 7 / 24 / 74 |
| Validator: verification | 3.7 / 6.5 / 7.6 | 15 / 39 / 74 |
| Validator: commit | 2.9 / 5.7 / 6.7 | 13 / 39 / 88 |
| From a batch to one validator's vote | 20 / 31 / 37 | |
| From a batch to all 27 votes | 70 / 76 / 76 | 287 / 345 / 345 |
| From the arrival at the gateway to the certificate | 74 / 96 / 96 | 356 / 380 / 380 |

| cores of the median host | computing | kernel | waiting for the disk | steal time; on the worst host | idle |
| --- | --: | --: | --: | --: | --: |
| Validator, of 4 | 1.30 | 0.83 | 0.13 | 0.11; 0.79 | 1.52 |
| Gateway, of 8 | 1.25 | 1.56 | 0 | 0.59; 2.47 | 4.13 |

**Why the last were last:** slower machines. Four validators with 0.5 to 0.8 cores of steal time completed 66% of the quorums. In the other two runs, one validator completed 40 and 47%.

## At the limits

One run each.

| run | result |
| --- | --- |
| `cluster-overload`, new | Goodput was 325,000 to 436,000/s at 400,000 offered, and the slowest payment took 3.1 s, against 36 s for 0.5.0 on other hosts. The backlog stayed under a second of work, so the order ratio is about 5, and the run hardly tests the order |
| `cluster-checkpoints`, new | **No result.** The validators' volumes of 8 GB also held a copy of the genesis, and the first was full after about three minutes. Payments then stopped at intervals, and the audit did not end. It needs a larger volume |
| `cluster-wallets` on hosts without IFMA, at `1a09f90a` and 0.5.0 | Both were overloaded. One validator had 2.0 and 1.5 cores of steal time, and applied 104,000 and 123,000 transfers/s, at 17 and 16 µs each |
| Settings before these changes: 5 gateway workers; a delay of 20 ms; no hints | p99 of 1,072, 195 and 411 ms against 529, while the worst validator lost 1.7, 0.8, 0.9 and 1.5 cores. The p99 followed the steal time, so the runs decide nothing. A validator took 1.57, 1.48 and 1.66 cores against 1.61 |

## What each change gained alone

These are from one busy machine, and each entry has its method.

| change | gain | cost |
| --- | --- | --- |
| [Arrival order](arrival-order.md) | The order ratio fell from 2.8 to 3.9 to 1.2 to 1.5 | Up to 6% of the goodput, within the noise |
| [A validator's rounds](validator-rounds.md) | 60% fewer context switches; half the CPU time at 22,500/s, and 5 to 13% at the peak | About 3 ms of a vote's p50 |
| [A gateway's threads](gateway-threads.md) | 4 to 8 ms of the mean | 2 to 15% of its CPU time |
| [One write per tick](one-write-per-tick.md) | A fifth of the writes | 3 to 5 ms of the p50 of reads and wallets |
| [Shorter hints](summed-hints.md) | 7 MB/s per validator, computed | Validators upgrade first |
| [The attack's lock lists and floods](attack-cost.md) | 0.04 cores, and 0.19 under overload | A quarter of the goodput under attack, on validators with a fifth of a core |

## What stands in the way

- **The wait for the slowest of 27.** The median validator holds a typical vote for 7 ms, and the gateway has it after 20, but all 27 after 70. A vote still sleeps at each
  change of thread and four times in its commit, and each wake-up can wait for the hypervisor. The slowest host took 12 ms per commit even after the load.
- **The premise was wrong at the peak.** A validator's cost is per batch only at low rates. At 200,000/s it is per payment, and flat: the largest function takes 0.16 cores. Reaching 1.0 needs less work per payment, such as fewer preflight bytes and lookups, and an attack that costs nothing.
- **The noise.** Identical runs differ sixfold, so three runs cannot show a change of under a factor of two.
- **Two changes add latency on a quiet host,** about 3 ms each, and no run shows that they repay it. They stay for their CPU time and packets.
