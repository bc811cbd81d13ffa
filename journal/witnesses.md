# Witnesses

A validator with a backlog could skip the sender signatures that half of the committee attests to have verified. Then 20 stolen validator keys could spend any account,
where today that takes 27. So witnesses are worth building only if the validator misses its target without them.

## The question for separate machines

One machine of 32 cores cannot run 27 validators at 200,000 payments/s, and its replay shows one validator without the slowest-of-27 effect.

1. Does the validator with a [state thread](state-thread.md) and a [budget for side traffic](side-traffic-budget.md) settle all of `cluster-mixed-short` on unselected hosts, where release 0.4.0 settled half?
2. Is its p99 within twice that of a null protocol on the same hosts, plus 25 ms? If not, is the excess spent on sender signatures, which witnesses would remove, or elsewhere?
3. Do real wallets (`cluster-wallets`) reach that rate, and which role saturates first?

The smallest cluster for that has 27 validator hosts of 4 cores, 6 gateway hosts of 8 cores, and enough load hosts for a pacing delay under 20 ms.

## Result

Commit `218b9e8` ran with 27 validators of 40 on unselected virtual hosts of 4 cores with IFMA, 6 gateways and 40 million accounts. The null protocol's p99 was
66, 174 and 137 ms at different times. The three or four slowest hosts lost 1.5 to 2.5 of their 4 cores, and which ones changed within a minute.

| single runs | applied per second | a gateway's mean voting time, ms |
| --- | --: | --: |
| `cluster-mixed-short`, of which release 0.4.0 settled 103,000 to 113,000 on other hosts | 170,000 | 310 to 350 |
| Its payments alone | All, with a p99 of 2.2 s | 350 to 370 |
| `cluster-wallets` for 30 s | 69,000 | 410 to 520 |
| Its payments alone | 179,000 | 340 to 460 |

So the validator misses the target. With wallets it also collapsed by feedback: under lag, their balance reads became queries that each validator signs.

## The upper bound

Instead of building witnesses, an uncommitted switch skipped **every** sender signature of the gateways' batches, at no cost for attestations. The mixed traffic ran for 20 s, alternately, on a second set of hosts.
Rates above 200,000 include the warm-up's backlog. These runs ended before their audits.

| variant | applied per second | voting, ms | a validator's cores | its host's busy cores | cores withheld from the slowest |
| --- | --- | --- | --- | --- | --- |
| Unchanged | 178,000, 206,000 | 235, 139 | 1.57, 1.67 | 2.14, 2.29 | 1.9, 1.7 |
| No verification | 204,000, 199,000 | 286, 247 | 1.22, 1.24 | 1.87, 1.88 | 2.4, 2.1 |
| `worker_threads = 2` | 228,000 | 226 | 1.67 | 2.31 | 1.8 |
| `batch_delay_ms = 25` | 210,000 | 198 | 1.60 | 2.23 | 1.9 |

Without any signature a host is 15% less busy, and the mean voting time alone is still near the limit for the p99. A slow host gives 1.3 to 1.9 cores, and every hand-off
there waits for a core. In one run, a vote at the slowest validator spent 45 ms in the round trip, about 20 in the socket's buffer, 11 until its admission, 32 in the queue, 67 in verification and 42 in the commit.
Lowering the validator's priority below the network tunnel's changed nothing.

## Decision

**Witnesses are not built.** They would lower the number of keys that a theft needs, for at most a quarter of a validator's CPU time, and would not reach the limit. The other three quarters
and the kernel's share cost no guarantee to reduce. Look at them again once signatures are over half of a host's time.

**Wrong guess.** Signatures were expected to dominate, as they do with payments alone (0.5 of 1.45 busy cores). Under mixed traffic they are a fifth.
