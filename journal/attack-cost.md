# What 5,000 equivocations per second cost a validator

## Problem

The brief says that the attack must not slow honest traffic. One run on separate machines showed 0.27 cores more in a validator, 0.24 in its kernel, and 1.5 times the honest p99.

The [replay](../experiments/validator-replay/README.md) confirms the first figure, and a smaller effect on a host without steal time. It has one validator of 40 on 4 cores, 2.4 million accounts,
200,000 payments/s with preflights, and its data in tmpfs. The machine's load average was 30 to 70, so most runs had stalls of their own. These are the undisturbed ones, **which are too few for a claim about latency.**

| build | attack | cores | vote p50, ms | vote p99, ms |
| --- | --- | --- | --- | --- |
| before | no | 1.87 | 5.1 | 8.8 |
| before | yes | 2.17, 2.24 | 5.8, 5.9 | 10.8, 10.4 |
| with lists by index, and rounds | no | 1.88 | 5.2 | 8.6 |
| with lists by index, and rounds | yes | 2.19, 2.29 | 5.9, 6.5 | 11.2, 12.4 |

So **a validator that serves the whole attack still spends about 0.3 cores on it, and the target of 1.1 is not shown.** No part dominates:

| work | cores |
| --- | --- |
| Signing 5,000 votes, which [stays with AWS-LC](direct-vote-signatures.md) | 0.06 |
| Preparing and verifying them | 0.05 |
| The state thread: admission, locks, the batch cache, the lock archive and proofs | 0.09 |
| Reading slots, and verifying proofs | 0.035 |
| Connections | 0.03 to 0.045 |
| Commits. Their number is unchanged, because these locks join the gateways' commits | 0.01 |

A profile of `cluster-wallets` on separate machines showed two costs that the replay lacks:

- **Lock lists took 0.07 cores of a worker, and 0.22 in an overloaded run.** A relay lists each page again before every round, and each entry was decoded with its addresses, which were then looked up again.
- **A third of a validator's packets belonged to the attackers' eight connections:** 1,560 requests, 385 replies and 680 acknowledgments per second. The tunnel there takes roughly 60 µs for a packet.
  We had suspected the relays' queries and proofs, which are about a tenth of the packets.

## Changes

| change | measure | before | after |
| --- | --- | --- | --- |
| `ListLocks` reads only each entry's account index | The relay's workers in the replay, cores | 0.016, 0.017 | 0.008, 0.008, 0.009 |
| | The same on separate machines, overloaded, with all other changes, one run | 0.22 | 0.03 |
| A **flooding** connection is read in rounds of about 128 requests, at most 200 ms apart | The main thread in the replay, cores | 0.040, 0.041 | 0.030, 0.032 |
| | Packets that a validator sends to one attacker per second, on separate machines, one connection of one run each | about 130 | about 32 |
| For 2 s after a vote backlog, a flood is shed, except for one sender in 16 | Not measured alone. In that overloaded run, the median validator signed 830 votes per second in all | | |
| A relay merges up to four seconds of its retries | Queries to each peer for 4,000 proven slots, bound of the test | 16 | 8 |

A connection floods if it requests votes on single transfers at over 100 per second, and delivers no certificate. So an honest direct client is not delayed, at any rate.
The sample depends on the sender alone. Every validator thus locks the same slots, and the other slots cause no locks, queries or proofs where all shed them.
What is shed [remains evidence](bugs/shed-transfer-hides-a-conflict.md). Its verification at a relay's query takes back part of the gain: the queries' worker went from 0.04 to 0.07 cores in that run.

## Costs and limits

- A flooder's votes take about 80 ms instead of 27. `bench` counts an attack as unfinished if a needed validator sheds it.
- If an attacker also submits both transfers through gateways, one of those now usually arrives before the direct requests, and is certified. That is by reasoning. At 5,000 per second, 72% were certified before.
- An attacker that spreads over 50 connections, or replays a certificate now and then, is served as before, within the [side budget](side-traffic-budget.md).
- The attacker's 1,560 packets per second remain.
- On validators with a fifth of a core, the evidence makes the attack [dearer than before](bugs/shed-transfer-hides-a-conflict.md#result): 22,000 payments/s against 30,000, and about 35,000 without an attack.
- One run each of `cluster-wallets`, with an intermediate build: the median validator's workers for direct votes, queries and its relay took 0.09, 0.06 and 0.03 cores, against 0.11, 0.05 and 0.07.

## Tried or rejected

| option | outcome |
| --- | --- |
| `SCHED_IDLE`, or `SCHED_BATCH` with slices of 20 ms, for the side threads | Set from outside in the replay. The differences were below the noise. An idle thread can also starve on a busy host, and an unprivileged process cannot raise it again |
| A small receive buffer, so that the attacker's kernel merges its packets | In a socket experiment, 8 KiB saved a quarter to a half of them with rounds of 250 ms, and stalled for 3.8 s with 500 ms. Larger buffers saved none |
| Not reading a flood at all | Its conflicts would stay unread, and relays would complete one half |
| Shedding floods on a validator with time to spare | Not built. It would remove most of the 0.3 cores, but only for an attacker that uses few connections |
| Slot queries with fingerprints, answered from memory | Not built. It needs a new message, for about 0.02 cores |
| Sending proofs with the next query | Not built. They would arrive after the next relay's round, which then repeats the query |

## Where the lost quarter goes

An attempt to win it back began with profiles, and changed no code. Four validators, each beside 24 busy loops on one core, two gateways, a million accounts, 30,000 payments/s and 5,000 equivocations/s ran for 25 s,
on 8 cores of a machine at a load of 100 to 175. Each figure is one run.

| build | payments/s without the attack | with it | certified of 135,544 slots | a validator's µs per transfer |
| --- | --: | --: | --: | --- |
| 0.5.0 | 14,282 | 14,524 | 5,944 | 8.4 and 9.3 |
| With the evidence, rounds and the new threads | 10,801 | 8,550 | 0 | 9.8 and 13.1 |

- Storing and finding shed transfers took under 4% of a validator's samples, and the thread that reads them 9.3% against 8.5%. So a cheaper table could win about 2%, and was not built.
- Half as many slots again were locked at a quorum, because a relay's query locks what was shed. That work is the evidence.
- **Much of the gap needs no attack.** Beside busy loops a process gets a share for each runnable thread, so this throttle cannot compare builds whose threads differ. A CPU quota would.
- With 9 busy loops and 60,000 payments/s, the newer build fell from 50,000 to under 20,000 payments/s in the last seconds of one run, and from 33,000 in another. The generator was then late by up to 0.4 s, so the cause is not known.

## Equivocations through a gateway

7 validators on 8 cores, 500,000 accounts and 20,000 payments/s, one run each on a busy machine, before these changes: 500 equivocations/s raised the honest p50 from 5.6 to 6.5 ms, and 5,000 from 10 to 17 ms.
By the code, the accepted transfers of a batch wait for every validator, or for the hedge, once over an eighth of it is disputed. At the peak the attack is a twentieth. This is unchanged.
