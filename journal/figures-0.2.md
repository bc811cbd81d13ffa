# The figures of release 0.2

Every run uses real signatures, TLS and `fdatasync`. Load is open-loop, and latency counts from a payment's scheduled time to
its verified certificate. Each run ends with an audit of all validators. [Benchmarking](../docs/development/benchmarking.md) has the commands,
and [workloads](../docs/development/workloads.md) the traffic. A **bold** figure misses its target.

## One machine

One virtual machine with 32 virtual cores (AMD Zen 5, AVX-512 IFMA) runs 40 validators, their relays, the gateways and the
load generator. Its host is shared: **steal** is the share of the cores that the host took during a run, and other tenants slow the
rest. The build is `b9d2ea9` without the shorter gateway avoidance of `5c27ba2`. Three figures are three runs. Every audit passed,
and the runs of this table left no payment unfinished. The builds on this page left payments that were still shed at the end of
the drain out of the latencies and of `unfinished`, so the figures of overloaded runs are lower bounds.

| | `retail` | `peak-one-machine` | FastPay's reference code |
| --- | --- | --- | --- |
| Transfers/s offered, accounts | 50,000, 2 million | 200,000, 4 million | |
| Steal, % | 3, 6, 18 | 2, 1, 4 | |
| Transfers/s certified in the measured time | 50,000 | **197,000, 197,000, 187,000** | |
| p50, ms | 20, 23, 32 | 279, 284, 495 | |
| p99, ms (targets: 25 and 100) | **44, 41, 66** | **1,400, 1,800, 10,700** | |
| p99.99, ms (target at the peak: 1,000) | 70, 74, 90 | **3,800, 5,800, 19,000** | |
| Validator CPU per transfer, µs | 7.6, 7.6, 6.4 | 2.78, 2.83, 2.85 | about 1,000 |
| Network bytes per transfer at a validator | 190 to 198 | 173 | 3,291 |
| Disk bytes per transfer at a validator | 125 to 141 | 103 | |
| CPU per transfer of all gateways, µs | 42 to 50 | 13.5 to 14.0 | |

The peak needs about 30 of the 32 cores, so its latency follows the host's speed, and these runs were slightly past capacity.
[peak.md](peak.md) has runs on a faster host, and breaks the 2.8 µs down. The shared disk limits `retail`.
FastPay's figures are for a committee of 40, and were not measured in these runs. The merchant that receives 15% of the payments
sees the same p99 as everyone else.

![Latency against load](images/latency-against-load.svg)

The plot shows the traffic of `retail` at a scaled rate: one run of 8 s each at 10,000, 100,000 and 150,000 transfers/s, and
the medians of the two columns above.

Without IFMA, a signature costs about 9 µs instead of 1.3. On such a machine `retail` holds its rate at 11.0 to 11.4 µs per
transfer, with a p99 of 206, 112 and 120 ms (commit `fcf21cd`).

| Single runs | Steal, % | Result |
| --- | --: | --- |
| `lone-payment` | 0 | p50 7.4 ms through a gateway, 8.6 ms directly. The idle network uses 0.7 to 0.9 cores. |
| `peak-one-machine` with 13 validators killed | 1 | p50 90 ms, p99 **275 ms**. The busiest validator takes **3.4 µs** per transfer. |
| `disk-loss` | 9 | All validators recover, the slowest in 9.9 s. No slot is certified, and nothing is unfinished. |
| `equivocation` | 7 | All 97,219 slots are locked and none is certified. The median honest per-second p99 rises from 38 to about **80 ms**. |
| `byzantine` | 5 | No slot is certified twice, and no honest arrival is unfinished. The machine is saturated: honest per-second p99 is **0.3 to 1.5 s** during the attack, and p99 is **9.1 s** with the gateway's crash. Two earlier builds left **2 and 3** replays unfinished. |
| `outage-short` | 6 | The 13 are current within 5.3 s. Per-second p99 is about 35 ms in the outage, and **109 to 348 ms** while they restart and catch up. Two earlier builds reached **3.0 and 3.2 s** then, at 13 and 22% steal. |
| `large-state` (`fcf21cd`; 4 validators, 40 million accounts) | 5 | 86 bytes of peak memory per account. Restart and catch-up take 9.6 s. p99 is **29 ms**, and **60 ms** in the worst second. |
| `retail` at 400,000/s (`c8879d4`) | 0 | **154,000/s** are certified, while the generator takes a fifth of the machine. A validator peaks at 480 MB. A refusal takes 43 ms at p50 and 332 ms at p99. |
| Catch-up of one validator and its relay on 4 cores, 2 million accounts, no live traffic, three runs | | 2.07, **1.87** and 2.05 million transfers/s (target: 2 million). |

## Separate machines

40 validators on 4-core machines, 6 gateways and 4 load generators on 8-core machines, 40 million accounts, 200,000 transfers/s,
default settings. The machines are virtual and differ in speed by up to a factor of 2. Their hosts took up to 3 cores from one, and
their traffic goes through a tunnel that passes about 400 MB/s. One run each. Every audit passed, and no honest payment was unfinished except
in one scaling run below. Runs with a power loss keep keys and log on a slower volume that drops unsynced writes; the others use the plain disk.
The **echo** is a bare round trip during the run: from a client to a gateway, plus from a gateway to the 27th validator. A **median
second** is the median of the per-second values.

### Peak

`cluster-peak` adds 200,000 reads/s and 20,000 replays/s, most of which reach a gateway that has not seen the transfer. Commit
`61d7b5f`. One gateway lost 3 of its cores to its host throughout. The target is a p99 of one round trip plus 25 ms.

| Phase | Echo p50 and p99, ms | p50, median second, ms | p99, median second, ms | p99, worst second, ms |
| --- | --: | --: | --: | --: |
| All up | 8, 22 | 31 | **57** | **98** |
| 13 cut off | 12, 48 | 52 | **88** | **213** |
| 13 slow by 200 ms | 11, 31 | 53 | **89** | **143** |
| 13 lying | 8, 25 | 50 | **92** | **145** |
| One gateway killed | 10, 34 | 39 | **88** | **143** |

Over the whole run, p99 is **101 ms** (**131** in the worst 10 s), p99.99 252 ms and the maximum 420 ms. The payee can spend after
**139 ms** at p99. The merchant's p99 equals the others'. Three runs of earlier builds had a p99 of 141, 113 and 109 ms, and 126 to 145
while 13 lied. The audit covers the 27 that never lied.

By the operating system's counters, a validator process uses 1.3 to 1.5 cores and its machine 1.9 to 2.1; a gateway 1.3 to 1.6 and
2.7 to 3.1. Measured from outside the machines at the end, the median one was 68% busy and the busiest 81%. A typical validator
answers a batch in 3 to 5 ms, but with 13 faulty every payment waits for the slowest of 27
([profile](separate-machines.md#a-trace-of-each-batch)).

![Latency during cluster-peak](images/cluster-peak-latency.svg)

### Outage

`cluster-outage` with seed 9, extended to 1,200 s for the replacement. Commit `792cf74`. p99 is 90 ms over the whole run (166 in the worst 10 s),
and the maximum 322 ms.

| Phase | Result | p99, median second, ms |
| --- | --- | --: |
| All up | | 35 |
| 13 lose power for 602 s | They miss 120 million transfers. | 68, and 91 in the last minute |
| They restart | They load their state in 6.5 to 9.7 s. The slowest is current after 77 s (target: 120), at 2.1 million transfers/s. | 86: **1.26 times** the outage's (target: 1.25) |
| 13 others are cut off for 45 s | Payments continue. They are current 5 s after the partition ends. | 65 |
| One machine is replaced, with an empty disk, after 200 million transfers | It votes 102 s after its start. | 36 |

![Lag during cluster-outage](images/cluster-outage-lag.svg)

### Other runs

| Run | Commit | Result |
| --- | --- | --- |
| `cluster-step`: a step to 10 times the rate | `5482609` | p99 in the median second rises from 23 to **43 ms**, and is 47 ms in the step. The worst 10 s have 49 ms. The echo is 12 ms at p50 and 38 at p99. |
| `cluster-equivocation` with seed 9, 120 s | `5482609` | All 297,173 slots are locked and none is certified. p99 in the median second rises from 38 to **44 ms**, or 1.16 times (target: 1.1). The worst 10 s have 48 ms. An earlier build rose from 35 to **53 ms**. |
| `cluster-peak` for 45 s in four regions, 2, 30, 90 and 150 ms from the gateways, with TCP `cubic` | `02cbd78` | The echo is 99 ms at p50 and 142 at p99. p50 is 121 ms and p99 **182 ms** (worst 10 s: 197). The payee can spend after **292 ms**. |
| The same with 0.1% packet loss | `5482609` | p50 is 128 ms and p99 224 ms (worst 10 s: 254). |
| `cluster-fan-in`: 100,400 clients on 200 one-core machines, 50,400 transfers/s, 4 million accounts, 12 gateways of 4 cores, coordinate hints | `e5d0390` | p50 is 28 ms and p99 77 ms (worst 10 s: 99). The 400 direct clients have a p99 of 37 ms. |
| The same, with one gateway paused | `e5d0390` | Its clients spread evenly over the others. Per-second p99 is 0.44 to 0.65 s for 5 s, and the maximum 829 ms. |

### Scaling

`cluster-scaling` raises the rate every 10 s, with 20 gateways and 10 load machines. Each validator and its relay are pinned to a part
of an 8-core machine, whose other cores run the tunnel.

| Cores per validator | Commit, `--rate-scale` | Transfers/s | p99, median and worst second, ms | Limit |
| --: | --- | --: | --: | --- |
| 2 | `61d7b5f`, 0.35 | 385,000 | 67, 74 | The last step. The process uses 1.7 cores. |
| 4 | `61d7b5f`, 0.7 | 280,000 | 93, 128 | Not the validators: the generator itself ran 24 ms late at p99. |
| 4 | the same run | 770,000 | 123, 147 | The last step. The process uses 2.8 cores. |
| 8 | `8ed5439`, 1.12 | 1,008,000 | 88, 102 | The state thread is 81% busy. |
| 8 | the same run | 1,120,000 | 172, 385 | It is 87% busy. |

Offered 1,232,000/s, that network certifies **745,000 to 1,090,000** in each second, and p99 is 3 to 9 s. The 8-core machines of the
first three rows reached 900,000/s at 81 ms, and 1,000,000/s at **240 ms**. That build had a smaller admission budget: at 1,100,000/s its
goodput fell to **425,000/s**, and **168,773** payments were unfinished.

At 200,000/s, committees of 4, 10, 40 and 100 have a p50 of 14, 18.5, 30 and 53 ms, and a p99 of 31, 32, 86 and 96 ms
(commit `49f20d0`, 4 million accounts).

## Power loss

`cluster-power-loss` on the separate machines above, commit `23d1656`: 13 validators lost power, then all 40, then 13 others. Their
disks dropped every write that was not synced. Clients then offered 11,658,480 transfers that conflict with earlier votes, and none
was accepted. No slot was certified twice, every honest payment finished, and the audit of all 40 passed. Of 329,533 attacked slots,
73 were certified once.

In 66 restarts, a validator loaded its state in 3.7 to **13.5 s** (target: 10), with a median of 6.3 s. Five took over 10 s.
Payments stopped for 9 s when all were down. The backlog took 33 s to clear, because the generator's resends add at most a quarter to its rate.

## Interfaces

Single runs on one machine, unless stated.

| Interface | Result |
| --- | --- |
| Payroll of 100,000 rows | 2.3 s |
| One paying account | 4,100 payments/s with 100 concurrent callers, 79 with one |
| [HTTP](../docs/reference/http-api.md#performance): one gateway, 10,000 TLS connections, without IFMA, three runs | 25,000 payments/s with a p99 of 83 to 221 ms, at **6,600 to 7,100** per gateway core (target: 10,000) |
| Indexer with 11.4 million credits | Lag of 256 to 496 ms at p99; a page takes 2.3 ms at p99 |
