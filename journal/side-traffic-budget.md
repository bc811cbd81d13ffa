# A CPU-time budget for side traffic

## Problem

On separate machines, a validator whose votes queued for seconds still spent about half a core on equivocations, lookups, reads and its relay. The
scheduler's weights count bytes, and cover only the state thread. Niceness gives each of five pools a third or a tenth of a share, however late the votes are.

## Design

Every thread charges the time that it spends on a class, and the connection decides whether a request enters. The limit applies only while a listed gateway's batch has
waited 30 ms for its locks. That excludes the commit, since shedding does not help a slow disk.

| option | outcome |
| --- | --- |
| Measured time as the weights of the state machine's scheduler | Not built. It covers one thread, and that is idle while the workers are the limit. The byte weights remain, and order what has entered |
| Pausing the side workers | Not built. The admission budgets would fill, so an honest client would wait behind 1,400 votes of a flooder, and every refusal would cost a decoding |
| Refusing at once whenever the class is in debt | Kept for listed gateways, whose sockets also carry votes, and whose drivers ask another validator. For the public it would be a lottery that a flooder wins |
| **Not reading a connection until its turn,** by client and then by connection | Kept for all others. Waiting costs nothing, and each connection is served once per round. A backlog older than 200 ms is refused undecoded |

A listed gateway's request is decoded before its refusal, because its class depends on the content. Its window bounds that work. Reads run in the payments' queue,
where they see earlier certificates, so they are charged by size. The relay of a validator that is catching up is exempt: at a fifth of a core it would
apply fewer transfers than the network settles.

The limit is outside the state machine, which only reports its backlog. The simulator therefore does not run it; its tests use a paused clock.

## Floods of certificates

A listed gateway's records were verified on its socket thread, before admission. They are now jobs after admission. Each gateway has its own queue at the state thread and
at the workers, so a record delays only its own gateway's batches.

The votes of a `Certify` are still verified on the socket thread, which then serves its other connections first. That work is bounded by the committee's size.
As a job, it would make the gateway's next batch wait for a worker twice. This was not measured, and neither was a flood on real processes.

## Result

The replay: one validator of 40 on 4 cores, 16 million accounts, 200,000 payments/s with the mixed traffic, 6 s. Taking half of each core overloads it.
Both builds have [one state thread](state-thread.md).

| three alternating runs | vote p50, ms | vote p99.9 | lookup p99 | direct vote p99 | refused direct votes; lookups; reads, thousands |
| --- | --- | --- | --- | --- | --- |
| Before | 108, 272, 129 | 262, 417, 308 | 230, 420, 330 | 726, 910, 760 | 9, 17, 13; 0; 0 |
| With the budget and pipelined commits | 67, 91, 81 | 143, 217, 157 | 92, 149, 98 | 635, 1,346, 912 | 8, 14, 13; 3.2, 3.8, 4.0; 1.9, 2.4, 2.5 |

The vote's tail halves, at the price of over half of the lookups and reads. Direct votes are no faster. With a quarter of each core taken, one of 10 runs refused anything:
234 direct votes, in the run with the slowest votes (p99.9 of 90 ms).

## Slow hosts with intermittent backlogs

On [separate machines](witnesses.md#result), the slowest validator held the network at 120,000 to 165,000 payments/s, and still signed 2,800 to 5,400 votes per second, nearly all of them
direct. Its threads for side traffic ran for 0.27 of its 1.6 cores, and its state thread was as busy at 120,000/s as at 225,000. The gateways' windows keep such a backlog short, so it probably pauses often,
and the requests that had waited then ran without a limit.

| option | outcome |
| --- | --- |
| Keep the limit for a fixed time after each backlog | Not built. With a quarter of each core taken, about 1% of the votes are late, so a validator with time to spare would always shed |
| **Keep it while backlogs are frequent:** from 30% of the time, averaged over 1 s, until 5% | Kept |
| **A tenth of a core in place of a fifth** | Kept. The floors are unchanged |
| **A socket thread without a pause for 30 ms counts as a backlog** | Kept, and not measured alone. Both builds below have it |

The replay, with hints, 55% of each core taken, and compilers on the other cores. The two changes were measured together, in alternating runs without link-time optimization.

| | vote p50, ms | vote p99.9 | direct vote p99 | proofs p99 | refused direct votes; lookups; reads, thousands |
| --- | --- | --- | --- | --- | --- |
| Before | 68, 62, 65, 41, 65 | 180, 180, 177, 157, 353 | 897, 535, 1,449, 579, 516 | 700, 1,025, 1,521, 493, 2,230 | 4 to 13; 1.1 to 3.5; 0.6 to 2.0 |
| After | 43, 30, **160,** 34, 48 | 174, 197, **626,** 90, 184 | 413, 362, 849, 328, 426 | 970, 1,416, 3,367, 4,891, 1,430 | 28 to 29; 4.7 to 5.3; 2.9 |

The median run's p50 falls from 65 to 43 ms, and **its tail is unchanged.** The third run after the change settled only 177,000/s, with 12% more CPU time than the others; the machine was probably
slower then, but that is not traced. Such a host now refuses most of a flood's 30,000 direct votes, and most reads, and its peers' proofs wait for seconds. With 25% taken, it refused nothing.
