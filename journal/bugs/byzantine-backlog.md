# The `byzantine` workload left honest payments unfinished

**Smaller, and still open.** See [the trace](#trace-the-equivocators-not-the-liars).

**Found by** a model that ran the fault workloads on an idle machine of 32 cores. `5e36783` reached 19,500 to 23,500 transfers/s of the offered 30,000, and left
119,098 and 77,090 honest arrivals unfinished. Release 0.3.0 reached 28,500/s, and left one read. At half the rate nothing was unfinished.

## Cause

The workload saturated that machine's CPU, and release 0.3.0 had no margin either. Since [invalid recipients are refused](admission-bypasses.md), each voter decompresses
three points for a payment instead of two. With the AVX2 backend, `perf` attributed about 7% of a validator's CPU time to that. The attacks and the lying proxies
share the cores and keep their rate, so the honest traffic bears most of the loss.

Each row is two builds that ran at the same time on the same 8 cores, so that other load affected both alike. The workload had 7 validators, of which 2 lied,
`--rate-scale 0.7` and `QUORUMPAY_CPU=avx2`. `d369c81` names a development build of 0.4. All runs were overloaded, and every audit passed. Only figures of one row are comparable.

| first build | transfers/s | second build | transfers/s | ratio |
| --- | --: | --- | --: | --: |
| 0.3.0 | 15,557, 14,468 | `d369c81` | 14,855, 13,299 | 0.95, 0.92 |
| 0.3.0 | 11,670, 15,002 | `d369c81` without the check of recipients | 12,498, 16,073 | 1.07, 1.07 |
| `d369c81` | 9,908 | `d369c81` without the five changes below | 10,318 | 1.04 |
| `d369c81` | 10,297, 8,002, 7,231 | with the cache | 11,075, 8,172, 8,526 | 1.08, 1.02, 1.18 |
| 0.3.0 | 12,948, 11,468 | with the cache | 12,767, 11,499 | 0.99, 1.00 |

## A cache, undone

Each vote pipeline cached the keys that had passed the check, in up to 9 MB. That saved about half of the decompressions, and a validator still used 6 and 12% more
CPU time per transfer than with 0.3.0. We undid it, because it did not end the backlog.

## Result

Four full-rate runs followed on an idle machine. With the cache and IFMA nothing was unfinished. With AVX2, 0.3.0 reached 22,448 transfers/s and left 85 arrivals,
`d369c81` 20,048 and 140,403, and the cache 17,320 and 223,785. That contradicts the three pairs above, and is not explained. From 15 to 20 s
its processes got 26 cores, against 28 without the cache and 30 for 0.3.0. We did not record the host's steal time.

Even with IFMA the attack phase used 24 cores, 9 of them for the 13 liars and their proxies. So 32 cores without IFMA lack the capacity for this workload, with either release.
On another machine, two of three runs with IFMA also left a backlog (88,095 and 63,993 honest arrivals unfinished). The host withheld 2 to 5% of the
CPU time in the runs that left none, and we did not record it for the other two.
There is no expected failure in CI, because the result depends on the CPU's speed.

## Wrong guesses and rejected fixes

- We suspected the lookup of every disputed transfer, blocked transfers, the earlier partial record, the new measure of queued batches and the relays' retries of proven slots.
  One build turned four off, and allowed two disputes per retry. It left more arrivals unfinished than its partner: 276,691 against 254,057.
- Double-vote evidence was not among a gateway's most expensive functions, and gateways used the same CPU time per transfer in both releases, within 3%.
- Liars did not get the connections of the honest load restricted.
- Runs in turn on a shared machine differed by more than the releases do. Three full-rate runs beside other load reached 4,800 to 14,600 transfers/s.
- Checking every account once at the start would make later checks free, but would take 40 million decompressions at each start.

## Trace: the equivocators, not the liars

We had blamed the liars, who start at 5 s. The equivocation flood starts at 10 s. The [machine profile](../../experiments/machine-profile/README.md) ran `e4ef5a9e` on 32 cores without IFMA, once each.
The host withheld several cores in the second run.

| | transfers/s | unfinished | cores: 27 validators | 13 liars and proxies | generator | relays | gateways |
| --- | --: | --: | --: | --: | --: | --: | --: |
| Liars, no equivocation, 14 s | 29,879 | 0 | 12.0 | 6.9 | 1.4 | 1.3 | 2.0 |
| Both, 19 s; cores during the flood | 16,819 | 165,849 | 8.8 | 10.3 | 3.3 | 1.9 | 1.0 |

5,000 equivocations/s ask for 265,000 signed votes per second, all on this machine. `perf` on 10 cores, with 13 and 19 validators, showed the rest. On the large machine it had too few file descriptors.

| cause | change |
| --- | --- |
| The side budget was a tenth of a core, where a validator gets a third of one, or a sixteenth in `starved-quorum` | Below one core, the public gets a tenth of the process's usage |
| Refusals took that budget, and the attacker resent each: a validator refused three times the attack's rate | A connection is shed at most 250 frames/s. The rest waits in TCP |
| A single thread seldom had a backlog for 30% of the time, so the limit was mostly off | There each backlog limits the public for 2 s |
| One forged vote made the attacker verify its whole round individually | Recent forgers are verified apart (generator only) |
| The proxy signed twice for each request that its validator had refused | Once (proxy only) |

The first two, with the proxy's change, raised `starved-quorum` during its attack from about 10,400 to 14,300 payments/s: 10 cores with IFMA, 40% of the payments, one run each. They did nothing for `byzantine` with
19 validators on those cores: 12,185 transfers/s against 12,076 and 12,651. The other changes were not measured alone.

`61a1923a` against release 0.4.0 on 32 cores without IFMA, with up to 2.6% steal. Every audit passed.

| | release 0.4.0 | `61a1923a` | ratio of the medians | limit |
| --- | --: | --: | --: | --: |
| `byzantine`, transfers/s | not run | 21,392, 24,327, 27,664 | | |
| `byzantine`, honest arrivals unfinished | not run | **114,936, 1,096, 456** | | 0 |
| `starved-quorum`, goodput in seconds 21 to 35 | 2,600, 2,200, 2,900 | 6,200, 7,300, 6,600 | 2.5 | 2 |
| `peak-one-machine` for 6 s, two runs | 47,986, 52,454 | 65,322, 79,593 | **1.44** | 1.7 |

The two builds of `starved-quorum` ran at the same time on 16 cores each, and its figures are means of whole thousands. A validator then has fewer threads than on 32 cores, and each thread
gets its own share of the throttled core. So these figures are not comparable with those of a whole machine. The unfinished arrivals of `byzantine` were not split by source; the last two counts may be
direct clients, which share an address with the flood.

With all 32 cores for each build, `ee8127c` reaches only [1.54 times](../../docs/performance.md#release-04) release 0.4.0 in `starved-quorum`, so that target is still missed.

At the peak, validators use 20 of the 32 cores, about two thirds of that for signatures. The generator uses 4, and 12 to 16% is idle, against 4 to 6% with release 0.4.0. That idle time is about the missing gain, and is not traced.
Spares and hedges ask a validator for 0.80 votes per transfer, where a quorum needs 0.675.

## Cost for honest direct clients

A model that had not written `61a1923a` compared release builds from before and after it. Each network had 4 validators with `worker_threads = 0`, 300,000 accounts and its data in tmpfs.
Both ran at the same time on 10 cores, for 10 s. A pause is SIGSTOP for all validators, 50 ms in each second. There was no flood, every payment completed, and a validator used 0.26 to 0.46 cores.

| payments/s: gateways, direct | pauses | direct p99 before, ms | after, ms |
| --- | --- | --: | --: |
| 200, 1,000 | yes | 61 | 63 |
| 15,000, 1,000 | no | 122 | **2,053** |
| 15,000, 1,000 | yes | 310, 184, 70 | **4,522, 2,697, 1,861** |
| 15,000, 3,000 | yes | 105 | **4,424** |
| 15,000, 1,000, with `worker_threads = 2` | yes | 77 | 68 |

The limit outlasts a short backlog by 2 s, and the usage is then no measure of the available CPU time. The gateways' p99 did not improve, except in the first run with 15,000 payments/s and pauses (119 to 93 ms).
Release 0.6.0 [applies those 2 s to floods alone](one-core-delays-direct-clients.md).

With all four validators on one core, 60,000 payments/s and 2,000 equivocations/s, every command still succeeded. In two runs after the change, a direct payment took 7 and 11 s (before: 20 and 7 s),
and a direct payroll of 4,000 rows 12 and 21 s (14 and 29 s). From another address than the flood's, they took 6 and 11 s, and 8 and 14 s.
