# Failed audits and unfinished work that nobody had explained

**Found by** a model that read the journal for failures without a cause. We ran `bench` 33 times to reproduce them, 10 times with release 0.3.0.
Each run had 7 to 13 validators and 0.2 to 4 million accounts on four cores, which builds and tests often shared. The data was in memory, so no write was
durable, and the figures are no benchmark. Every audit passed, and every signed honest transfer became final.

| observation | runs, of which 0.3.0 | result |
| --- | --- | --- |
| [Audits](../pruning.md#the-failed-audits) that failed by 1 to 30 transfers | Saturated `byzantine`: 6, 2. `pruning`: 2, 1 | Not reproduced |
| [One slow validator](../flow-control.md) collapses mixed traffic | `cluster-mixed` at 8%, with 2 of 7 down and one throttled for 20 s: 3, 1 | No lasting slowness. The p99 was 0.5 s with each release. It was 27 s in the third run, where tests on the same cores made the generator 27 s late |
| A backlog outlasts the drain | `starved-quorum` at 13 and 15%: 11, 2 | Once, with the generator 12 s late. A backlog drains only at the spare capacity |
| [Payments stay open](../promise-check.md) without a certificate for 30 s | `compact-catch-up`: 3, 1 | Not reproduced |
| Single reads, payments and replays never finish | `byzantine`, `faults-under-load` and `compact-catch-up`, saturated and then without arrivals for 60 s: 3, 0 | Not reproduced: all finished, with a p99 of up to 54 s |
| [Congestion](../client-failover.md) after an outage of 12 s | 10,000 payments/s, 5 of 13 paused: 2, 1 | Not reproduced: nothing was unfinished |
| A machine dies in `cluster-outage-mixed` | At 6%, with 10 validators and an outage of 60 s: 3, 1 | Not reproduced. The largest validator had 336 MiB. This scale cannot exclude a lack of memory at the full one |

Release 0.3.0 showed none of them either, so no later fix can take the credit.

## What the runs did show

`unfinished` counts what is open 5 s after the last arrival, and not what never finishes. That would explain the single operations on saturated machines.
Single reads also had [a cause in the load generator](read-waits-for-a-withheld-certificate.md).

Slow recoveries did recur: up to 102 s with saturated cores, where catch-up has a lower priority than votes. All ended.

One run warned that relays might still complete attacked slots after 8 scans. Its audit passed, and a repetition with more output converged in three.
From reading, a scan also overlooks the locks of a validator that takes over 5 s to connect. In both cases validators could apply more than the generator
expects, as in the failed audits, without any fault of theirs.

## The exit code

`bench` had exited with 0 beside 956,390 unfinished honest arrivals. That keeps its promise, which is about transfers that never complete. After the drain it
signs nothing more, and resends what it has signed until that is final. With its only gateway stopped for good, it exited with 4, and reported 201 transfers without a certificate.
