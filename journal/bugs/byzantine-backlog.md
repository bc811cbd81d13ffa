# The `byzantine` workload left honest payments unfinished

**Still open.** See [the result](#result).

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
