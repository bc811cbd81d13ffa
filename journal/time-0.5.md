# Where the time goes in release 0.5.0

These measurements of `9e626358` decide what to speed up next. The workload `cluster-wallets` ran three times with default settings: 40 validators of which 13 were down,
40 million accounts, and 200,000 payments/s from default wallets, beside reads and attacks. The 27 running validators had 4 cores each, and 6 gateway hosts and 8 load hosts had 8.
All were unselected virtual machines (AMD EPYC with IFMA), whose cores also ran a network tunnel. Each run passed its audit and finished every honest payment.

## The limit

No payment can be final before its bytes have reached 27 validators, each has synced once, and the slowest has replied. A separate program did only that, on the same hosts
directly before each run: 38 KB from every gateway host every 10 ms. That **floor** omits the hop from a client to its gateway, and all computation. Signatures alone need
0.18 cores of a validator, and the transfers' bytes 23 MB/s.

| run | floor, p50 / p99 in ms | signed transfer to verified certificate | multiple of the floor | a wallet's whole payment |
| --- | --: | --: | --: | --: |
| 1 | 12 / 47 | 89 / 294 | 7 / 6.2 | 160 / 481 |
| 2 | 14 / 84 | 132 / 392 | 9 / 4.7 | 226 / 626 |
| 3 | 10 / 35 | 120 / 491 | 12 / 14 | 208 / 775 |

The target for the p99 is twice the floor plus 25 ms. Every run misses it.

## Phases

This is run 1, in ms. Among six gateways, the host at 90% is the last one.

| phase | p50: median host | host at 90% | last host | p99: median host | host at 90% | last host |
| --- | --: | --: | --: | --: | --: | --: |
| Admission at the gateway | 4.7 | 5.3 | 5.3 | 21 | 49 | 49 |
| Verification at the gateway | 0.8 | 1.3 | 1.3 | 16 | 37 | 37 |
| Receipt at a validator | 0.3 | 0.7 | 0.8 | 5 | 13 | 18 |
| Its queue | 0.9 | 1.8 | 2.5 | 10 | 32 | 47 |
| Its verification | 2.9 | 5.2 | 6.4 | 17 | 34 | 44 |
| Its commit, with 1.5 ms of writes and syncs | 2.8 | 5.1 | 6.0 | 14 | 30 | 35 |
| A batch's round trip to one validator | 19 | 30 | 37 | not measured | | |
| The same in run 2 | 21 | 48 | 71 | | | |
| The same in run 3 | 21 | 32 | 55 | | | |
| The floor's round trip to one validator | 4 | 5 | 7 | | | |
| A batch's 27 votes | 58 | 70 | 70 | 200 | 224 | 224 |
| Arrival at the gateway to the certificate | 67 | 94 | 94 | 215 | 330 | 330 |

The typical 89 ms thus divide into 6 before the batch leaves, 12 on the way to and from the median validator, 7 inside it, and **39 of waiting for the slowest one**.
Nobody has traced the other 25, which contain the client's hop and its verification.

## Use of the cores

The median host of run 1. In the other runs, no figure differs by 0.3 cores.

| host | user code | kernel, mainly sockets | disk wait | steal time | idle | network |
| --- | --: | --: | --: | --: | --: | --- |
| Validator, 4 cores | 1.52 | 1.06 | 0.05 | 0.17 | 1.14 | receives 64 MB/s |
| Gateway, 8 cores | 1.27 | 1.70 | 0 | 0.35 | 3.97 | sends 326 MB/s |

The validator process accounts for 1.82 cores. Its workers for gateways take 0.73, the state thread 0.37, direct clients and relays 0.29, sockets 0.20, and commits 0.16.
With more than a core idle, its threads still spent 2.0 s of each second in the run queue.

**The last validator was on a slower machine.** In each run a different one supplied the final vote of about a third of all quorums (27, 32 and 36%), with a steal time of 0.5, 1.5 and 1.1 cores.

## The cost of each kind of traffic

One run on the same hosts added one kind after another; the floor's p99 was 63 ms. Latencies start at the signed transfer, and are medians over the seconds.
The other columns are of the median validator, except for the last.

| added | p50, ms | p99, ms | process, cores | kernel, cores | input, MB/s | verification and commit, ms | highest steal time, cores |
| --- | --: | --: | --: | --: | --: | --: | --: |
| 200,000 payments/s without a wallet's queries | 43 | 98 | 1.11 | 0.64 | 35 | 3.5 | 1.4 |
| The wallets' queries | 54 | 122 | 1.28 | 0.74 | 50 | 3.8 | 1.2 |
| 260,000 reads/s | 58 | 130 | 1.37 | 0.76 | 56 | 3.8 | 1.2 |
| Replays, overdrafts, forgeries, payrolls, new accounts and chains | 78 | 206 | 1.43 | 0.76 | 61 | 3.9 | 1.2 |
| 5,000 equivocations/s, and abandoned transfers | 111 | 315 | 1.70 | 1.00 | 62 | 6.6 | 1.8 |
| All removed but 22,500 payments/s | 28 | 73 | 0.82 | 0.62 | 7 | 1.8 | 1.3 |

## Beyond the peak

Each case ran once, passed its audit, finished every honest payment, and certified no attacked slot.

| case | result |
| --- | --- |
| The peak for 7 minutes, with two checkpoints; floor 59 ms | The p99 was 6.9 s and the maximum 37 s. One host had 1.6 to 1.9 cores of steal time for 40 s, which held the network to 178,000 to 198,000 payments/s. The first checkpoint took 0.35 cores for 90 s, with little effect on the p99 |
| Twice the peak for 20 s | Goodput stayed at 240,000 to 290,000/s, and the maximum was 36 s |
| All 40 validators, of which 13 lied, were slow or paused in turn; a fifteenfold step to 240,000 payments/s without wallets' queries | p50 51 ms, p99 200 ms, maximum 0.9 s |

## What follows

1. **Shed payments wait far longer than the backlog.** The backlogs of the first two cases were 5 s and 13 s of work. The client's flow (`crates/client/src/router/flow.rs`) sends a new operation at once, and leaves
   about an eighth of a saturated flow to shed ones. That matches the maxima, but no change has confirmed it. On one machine of 32 cores, a backlog of 3 s delayed a payment by 10.7 s.
2. **A seventh of the transfers raises the p99 from 130 to 315 ms.** Payments and reads alone are at about twice the floor. Equivocations slow the median validator too; the worst host's higher steal time explains a part of that step.
3. **The step before them leaves validators unchanged.** The gateways' verification rose from 4 to 14 ms at p99, and their output from 296 to 333 MB/s. The rest is not traced.
4. **A validator pays mostly for batches and commits.** A ninth of the payments still cost 0.82 cores, of which about 0.12 remained from the attack. So fewer batches, wake-ups and bytes help the slowest host most.

Points 2 to 4 rest on one run.
