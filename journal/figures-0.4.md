# Figures of releases 0.3 and 0.4, and of early builds of 0.5

These runs preceded those of [docs/performance.md](../docs/performance.md). "This release" is an early build of 0.5, and a section without a commit is of release 0.3.

## Method

Every run uses real signatures, TLS, `fdatasync` and default settings, and ends with an audit of the validators. Load is open-loop.
Latency counts from the scheduled time of a payment or payroll to its verified certificate, resends of shed ones included, and each
percentile is of the whole run. A cell lists every run, and a **bold** figure misses its limit. [Benchmarking](../docs/development/benchmarking.md) has the
commands, and [workloads](../docs/development/workloads.md) the traffic.

**Separate machines.** There are 40 million accounts and 40 validators of 4 cores, 13 of them faulty, so every payment waits for the slowest
of the others. The 6 gateways (8 in the flash sale) and the load generators have 8 cores. The machines are virtual (AMD EPYC, AVX-512 IFMA), and a network
tunnel uses their cores. **Their hosts decide the tail,** and vary from minute to minute. The *floor* is the p99 of a null protocol on the same hosts in the 15 s before a run:
each gateway host sends 38 KB every 10 ms to all 27, which sync once and reply.

**One machine.** `scripts/measure-scenarios` runs everything on 32 cores, or with 7 validators on 8 cores with IFMA.

Unless a section names another, the figures are of release 0.3: commit `d986921`, or `bb5f92a` where marked †. The two differ in catch-up, the checkpoint schedule and the wallet. The [journal](flow-control.md)
has other runs.

## The peak on separate machines

Commit `7aa8550` ran both workloads alternately on one set of unselected hosts, with 8 load generators. Each offers 200,000 payments/s and 260,000 reads/s beside replays, overdrafts, forgeries and
5,000 double-spends per second. Every audit passed. The limits are no unfinished honest arrival, and a p99 of at most twice the floor plus 25 ms.

| Measure | `cluster-wallets`, 60 s | `cluster-mixed`, raw clients, 90 s |
| --- | --- | --- |
| Transfers/s | 204,306, **173,560**, 205,280 | 201,609, 201,992, 201,943 |
| Honest arrivals unfinished | 0, **1,420,391**, 0 | 0, 0, 0 |
| Floor, ms | 42, 141, 164 | 112, 123, 169 |
| From a signed transfer (`finality`; raw `retail`): p50, ms | 271, 1,014, 154 | 66, 138, 65 |
| The same: p99, ms | **1,720, 34,013, 609** | **268, 940**, 196 |
| A wallet's whole payment (`retail`): p50, ms | 433, 1,694, 257 | |
| The same: p99, ms; the limit is 2.2 times that of `finality` | 2,163, 36,504, 898 | |
| The median validator's cores | 1.66, 1.54, 1.64 | 1.16, 1.12, 1.15 |
| Cores withheld from the slowest validator | 1.5, 1.9, 1.3 | 1.1, 2.1, 1.3 |
| The generators' pacing delay, p99, ms; the limit is 20 | **40**, 16, 5 | 4, 2, 2 |

A needed validator whose host leaves it under about two cores cannot carry the wallets' peak. Under that pressure validators shed the attackers' direct requests.
Between those runs, release 0.4 ran 20 s of the raw traffic: 202,889, 177,437 and 177,783 transfers/s, with a p99 of 590, 18,498 and 10,559 ms.
The [journal](separate-machines.md#wallets-at-the-peak) has shorter runs, and those on busier hosts.

## Real wallets on one machine

The sections after this one use [`client = "raw"`](../docs/development/workloads.md#clients), which only submits transfers. In this workload a default wallet sends a preflight, the transfer, and a preflight for its
delivery. `wallets` has 10 validators, of which 3 are down, 2 gateways and 4 million accounts. It offers 67,300 payments/s and
40,000 reads/s. Commit `ab3ecdc` ran `quorumpay bench --workload workloads/wallets.toml` three times, alternating with a copy of the workload that has raw clients, on 32 cores without IFMA. Every audit passed.

| Measure | All `"raw"` | Default wallets | Limit |
| --- | --: | --: | --- |
| Payments/s | 67,307, 67,376, 67,333 | 68,568, 69,097, 67,753 | |
| Unfinished arrivals | 0 | 0 | 0 |
| `finality` p99, ms | 82, 72, 68 | 502, 487, 211 | |
| `retail` p99, ms | 82, 71, 69 | 676, 705, 332 | 2.2 times that of `finality` |
| `sdk` p99, ms | 83, 70, 68 | 384, 602, 326 | The same |
| A validator's µs per transfer | 11.0, 11.0, 10.9 | 11.5, 11.3, 11.6 | 1.3 times that with raw clients |
| The gateways' µs per transfer | 38, 37, 36 | 64, 61, 66 | |
| The generator's µs per transfer | 27, 26, 25 | 197, 195, 200 | |
| Idle share of the machine | 63 to 64% | 18 to 19% | |

The wallets meet these limits, but their traffic also delays `finality`, whose clients are raw. The generator then takes about 13 of the 32 cores.

That commit precedes [cheaper preflights](wallet-traffic-cost.md). With them, on 10 cores with IFMA and at 45% of the rate with a million accounts, a wallet's payment costs the generator 50 and 51 µs
against 25 for a raw one, and the gateways 44 against 35 and 39, in two runs each.

With 40 validators, a reopened wallet's payment to an existing account that it does not know takes two round trips and 4,318 bytes on the binary interface, including TLS records. A new connection's
handshake makes that 7,412 bytes.

Two gateways and four validators on those 10 cores make 17,500 to 27,500 [agreements](batched-proposals.md) per second, and with 40 validators 1,500 to 3,900.

## Mixed traffic and faults

| Workload | Transfers/s | p50, ms | p99, ms | Maximum, ms | Limit |
| --- | --: | --: | --: | --: | --- |
| *Separate machines †, of which one slow one was replaced* | | | | | |
| `cluster-flash-sale` | 186,719 | 69 | 152 | 364 | p99 200 ms; all within 5 s |
| The same, one validator stopped for 1 s in every 20 | 186,727 | 72 | 1,022 | 2,925 | Per-second p99 under 300 ms within 10 s of each stop. It took at most 4 s; the validator was needed in three of the six stops. |
| `cluster-outage-mixed`, with default validator settings and all accounts in the genesis | 202,793 | 78 | **652** | 4,297 | p99 250 ms; all within 5 s |
| *32 cores without IFMA, over a quarter idle* | | | | | |
| `refusing-liar` | | 183, 186, 188 | 245, 223, 231 | | p99 300 ms |
| `starved-quorum`, an overload; the rate is of the worst 2 s | 24,427, 16,739, 16,908 | 2,105, 2,392, 2,026 | 33,751, 33,473, 31,867 | | 7,200/s, which is 80% of the highest rate without shedding in one search; the backlog completes |
| The same with `refuse_everything` | 8,258, 17,557, 15,912 | 9,527, 9,273, 7,750 | 42,336, 41,091, 44,106 | | The same |
| The same with `random_votes` | 12,605, 11,307, 14,928 | 7,848, 9,871, 9,478 | 42,402, 44,597, 45,416 | | The same. In one run **14,003 arrivals outlasted the drain** |
| *8 cores, 23 to 57% idle* | | | | | |
| `equivocation` | | 9, 10, 7 | **20.2, 26.8**, 12.6 | 38, 61, 29 | 1.5 times the p99 without the attack: 13.2, 14.3, 11.5 |
| `outage-short` | | 11, 9, 10 | **42, 25, 31** | 135, 71, 77 | Likewise: 17, 15, 16 |
| `retail` beside 50,000 sequence gaps/s | | 16, 10, 10 | **54, 21, 28** | 97, 37, 75 | Likewise: 14, 11, 13 |
| *8 cores, 15 to 18% idle* | | | | | |
| `byzantine` | | 34, 57, 40 | 162, 284, 145 | 10,002, 10,945, 10,158 | p99 1 s; nothing unfinished |

Every audit passed except the first of `byzantine`. There a validator had applied 11 transfers more than the generator knew of. The generator has since been
corrected to wait for relays that complete an attacked slot late, which is the probable cause. The maximums of 10 s are not explained.

In `cluster-outage-mixed`, all 13 returning validators installed a checkpoint. The five that were examined were current within about 125 s, and the one with an empty
disk voted after 114 s. The target for both is 60 s.

## Partial failures

3 of 4 validators, so that each is needed, with 3 gateways, 1,000,000 accounts and 15,000 payments/s on 10 cores. The validators' data is on tmpfs, and a TUN device delays and drops packets.
Each fault lasts 12 s, in one run. The p99 is the median of the seconds' values.

| Fault | p99 without it, ms | With it | Worst second | Limit |
| --- | --: | --: | --: | --- |
| 20 ms more per sync at one validator | 9 | 69 | 74 | 80 ms |
| 400 ms more between one gateway and its clients | 9 | 9 | 1,147 in the first, then 10 | 1.5 times, after 2 s |
| 1% [packet loss](lossy-routes.md) to one validator, with all at 80 ms | 100 | 250 | 295 | 300 ms |

## Payments alone, against release 0.2

Both releases ran alternately, three times each. A ratio is of the medians.

| Measure | Release 0.2 | Release 0.3 | Ratio | Limit |
| --- | --: | --: | --: | --: |
| *Separate machines: `cluster-mixed`'s payments, 200,000/s for 30 s; latencies of its source `retail`* | | | | |
| p50, ms | 36.6, 36.3, 38.7 | 31.1, 32.3, 29.5 | **0.85** | 0.8 |
| p99, ms | 79, 104, 81 | 56, 70, 66 | **0.82** | 0.8 |
| Until spendable, p99, ms | 110, 146, 120 | 92, 110, 93 | 0.78 | 0.8 |
| The median validator's CPU time per transfer, µs | 6.0, 6.1, 6.1 | 5.9, 5.9, 6.0 | **0.97** | 0.85 |
| Gateways' CPU time per transfer, µs | 29.2, 27.2, 27.4 | 20.3, 19.8, 20.1 | 0.74 | 0.75 |
| Gateways' bytes per transfer | 4,383, 4,352, 4,360 | 3,080, 3,081, 3,081 | 0.71 | 0.8 |
| Cores that its host withheld from the worst validator | 0.7, 0.5, 1.0 | 0.5, 0.9, 0.4 | | |
| *40 validators on 32 cores with IFMA, 6 s, at `b752851`; the host withheld up to 2.5%* | | | | |
| `peak-one-machine`, transfers/s | 199,199, 200,754, 200,186 | 183,422, 177,684, 182,422 | 0.91 | 0.9 |
| `peak-one-machine`, p99, ms | 204, 160, 262 | 2,243, 4,080, 5,816 | **20** | 1.1 |
| `peak-one-machine`, a validator's µs per transfer | 2.75, 2.60, 2.68 | 2.91, 2.99, 2.93 | 1.09 | 1.1 |
| `retail`, p99, ms | 31, 59, 48 | 31, 44, 51 | 0.92 | 1.1 |
| `retail`, a validator's µs per transfer | 7.4, 7.4, 7.4 | 7.7, 7.8, 7.9 | 1.05 | 1.1 |
| *40 validators on 32 cores without IFMA, 8 s; the host withheld up to 3%* | | | | |
| `retail`, p99, ms | 164, 145, 114 | 250, 240, 236 | **1.66** | 1.1 |
| `retail`, a validator's µs per transfer | 11.1, 11.2, 11.3 | 11.5, 11.8, 11.8 | 1.06 | 1.1 |
| `peak-one-machine`, which overloads it, transfers/s | 44,540, 61,954, 70,061 | 58,888, 58,622, 61,828 | 0.95 | 0.9 |
| `lone-payment`, p50, ms | 6.9, 6.6, 4.9 | 6.0, 6.0, 5.5 | 0.91 | 1.1 |
| `http`, payments/s per gateway core | 5,779, 5,856, 6,415 | 7,338, 7,317, 7,012 | 1.25 | 0.9 |
| `http`, p99, ms | 139, 137, 89 | 329, 577, 826 | **4.2** | |
| A validator's and its relay's µs per payment beside 5,000 equivocations/s | 23.1, 20.8, 21.3 | 20.1, 20.9, 20.2 | 0.95 | 1.1 |

## This release against release 0.4

The releases ran alternately, three times each, on 32 cores without IFMA, of which the host withheld up to 1.3%. Every audit passed. Release 0.4 is `69e3e7a`.

- `8c7efec` ran `scripts/measure-scenarios --runs 1 --duration 6 retail peak-one-machine`, with 40 validators, and 10 s of [`wallets`](#real-wallets-on-one-machine) with raw clients.
- `9e3c99f` ran [`validator-replay --duration-s 7`](../experiments/validator-replay): one validator of 40 with 16 million accounts, on 4 cores of which a quarter is taken, with 200,000 payments/s and side traffic.

| Measure | Release 0.4 | This release | Ratio of the medians | Limit |
| --- | --: | --: | --: | --: |
| `retail`, a validator's µs per transfer | 12.65, 12.60, 12.53 | 10.69, 10.57, 10.79 | 0.85 | |
| `retail`, p99, ms | 351, 315, 361 | 72, 77, 66 | 0.21 | 0.4 |
| `peak-one-machine`, a validator's µs per transfer | 12.06, 11.32, 10.58 | 6.87, 7.01, 6.49 | 0.61 | |
| `peak-one-machine`, which overloads it, transfers/s | 48,498, 52,612, 57,648 | 78,224, 75,659, 85,793 | **1.49** | 1.7 |
| Raw `wallets`, a validator's µs per transfer | 16.0, 14.5, 15.7 | 9.8, 9.3, 9.0 | 0.59 | |
| Raw `wallets`, p50, ms | 15.7, 13.6, 14.7 | 18.2, 18.5, 17.9 | 1.24 | |
| Raw `wallets`, p99, ms | 34, 23, 25 | 32, 32, 103 | 1.30 | |
| Replay, payments/s | 183,522, 191,809, 198,285 | 200,190, 199,904, 200,333 | 1.04 | All |
| Replay, vote p99.9, ms | 1,167, 980, 284 | 30, 42, 27 | 0.03 | 80 ms |
| Replay, lookup p99, ms | 397, 396, 207 | 18, 26, 17 | 0.05 | 300 ms |
| Replay, direct vote p99, ms | 339, 332, 265 | 54, 62, 54 | 0.16 | 300 ms |
| Replay, the validator's CPU time, s | 29.7, 28.9, 27.5 | 19.5, 21.1, 18.5 | **0.68** | 0.6 |

In two replays, release 0.4 shed 259 and 396 of 35,000 direct votes; this release shed nothing. Much of the saved CPU time is in the [AVX2 kernel](avx2-multiplication.md), so a machine with IFMA
gains less. The p99 of 103 ms comes from that run's first second, in which three validators are killed.

The same runs compared this release with itself. The scenarios had `--validators 7` and 2 million accounts, and left over two thirds of the machine idle.

| Measure | Without | With | Ratio of the medians | Limit |
| --- | --: | --: | --: | --: |
| Two preflights per payment: the replay's CPU time, s | 19.5, 21.1, 18.5 | 20.9, 20.3, 20.2 | 1.04 | 1.1 |
| 5,000 equivocations/s: p99 of `equivocation-cost` for 10 s, ms | 16.3, 15.9, 16.2 | 17.1, 18.0, 17.6 | 1.09 | 1.1 |
| Outage and catch-up: p99 of `outage-short`, against 20 s of its baseline, ms | 25.4, 28.6, 21.6 | 26.6, 33.0, 20.1 | 1.05 | 1.25 |

In the second in which the catch-up started, the p99 was 54, 131 and 47 ms.

### Attacks on an overloaded machine

`d5ebd3c` and release 0.4 ran `scripts/measure-scenarios --runs 1 --timeline` in the same way. The host withheld up to 4.6% of the CPU time, and 10% in the first `byzantine` of release 0.4. Every audit passed.
`starved-quorum` has 10 validators and 4 million accounts, and ran for 37 s. `byzantine` offers 30,000 transfers/s to 40 validators with 2 million accounts.

| Measure | Release 0.4 | This release | Ratio of the medians | Limit |
| --- | --: | --: | --: | --: |
| `starved-quorum`, goodput per second in seconds 21 to 35 | 10,700, 16,400, 18,800 | 21,300, 21,300, 26,400 | **1.30** | 2 |
| `byzantine`, transfers/s | 10,199, 13,322, 12,866 | 15,288, 15,380, 18,663 | 1.20 | |
| `byzantine`, honest arrivals unfinished | 591,481, 441,006, 457,412 | **356,630, 342,783, 189,377** | | 0 |

This release carries all of `byzantine` until its validators start to lie. The cause of the decline is not traced, and it is not measured with IFMA.

## Release 0.4 against release 0.3

`c68e0a5` and `c8f2ac6` ran `scripts/measure-scenarios --runs 1 --duration 6 retail peak-one-machine` alternately, three times each, with 40 validators on 32
cores. The host withheld up to 1.3% of the CPU time. Every audit passed.

| Measure | Release 0.3 | Release 0.4 | Ratio |
| --- | --: | --: | --: |
| `retail`, a validator's µs per transfer | 11.84, 11.82, 11.92 | 12.29, 12.56, 12.59 | 1.06 |
| `retail`, p99, ms | 299, 235, 233 | 387, 282, 286 | 1.22 |
| `peak-one-machine`, a validator's µs per transfer | 10.12, 9.35, 8.68 | 11.51, 10.60, 11.06 | 1.18 |
| `peak-one-machine`, which overloads it, transfers/s | 54,382, 62,661, 69,647 | 50,325, 58,664, 55,442 | 0.88 |

Each voter checks that each recipient is a valid key. Without IFMA that took about 7% of a validator's CPU time in `byzantine`. The [journal](bugs/byzantine-backlog.md) has the comparison.
