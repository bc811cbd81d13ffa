# A validator's threads

## Problem

A batch passed through five threads: connections, state, a worker, state, the store, connections. With its certificate that
was nine wake-ups, and the batch changed cores three times. With 40 validators on 32 busy cores, a thread that woke up
waited 2.4 ms in a run queue on average.

Most runs below shared their host: it took 0 to 58% of the cores, and that changed within minutes. Runs with over 5% are not
used. The alternating runs had a quiet 32-core machine without IFMA.

## One thread for a small validator

With `worker_threads = 0`, one thread serves the connections, runs the state machine and verifies the listed gateways' batches.
It yields to the sockets every 200 µs. After a verification it polls them once before it commits, so that the batches of one
tick share a commit; a vote waits at most 1 ms for that.

| `peak-one-machine`, 8 s, IFMA, at niceness 7 and 0 | validator µs | p99 |
| --- | --- | --- |
| one thread | 2.73, 2.67 | 214, 224 ms |
| two workers, state and connections apart | 3.35, 3.30 | 8.9, 9.0 s: overloaded |

One thread cannot be the only mode: at 1,000,000 transfers/s the state machine alone fills a core. A mutex around the state
machine, which each thread would run in turn, was rejected on paper, because workers of low priority would hold it.

## Work for unlisted clients

A vote signature was the largest part of an equivocation, and ran on the state thread. It now runs on the worker of its class,
after the commit. The simulator's seed 131 then had a vote leave after a report with a later view. That is safe, since the report
lists the lock, but the checker forbids it. Rejecting such votes was the first fix; it would let 13 liars, announcing once a second
each, starve direct clients. Such a vote is now signed again.

Signing one Merkle root for many batches of one would save about 8 µs per equivocation, 4% of a core at 5,000 a second. It was not
built: it changes the vote format in four implementations, and a direct payment is dominated by its certificate anyway.

Three smaller changes were not measured alone. A relay asks 5 peers about an old lock before it asks all 39. A proof for a locked
slot needs one signature check. Batches of one are collected for up to 20 ms when more than 2,000 arrive per second.

One thread, the signing worker, the sample, and twice as many generator threads together, three alternating runs each:

| | `afe9510` | `9821837` |
| --- | --- | --- |
| `retail` p99 | 13.2 s, 369 ms, 3.9 s | 152, 147, 113 ms |
| `retail` validator µs | 13.5, 11.2, 12.3 | 11.2, 11.1, 11.4 |
| `equivocation` p99 | 13.2, 15.9, 12.3 s | 380, 414, 442 ms |
| `equivocation` validator µs | 24.6, 24.1, 23.9 | 19.1, 19.0, 20.0 |

## Wrong guesses

**A thread of low priority for unlisted connections would shield the gateways.** On a saturated machine its wake-ups cost more than
it shielded. `equivocation` at half rate, p99 in ms, three alternating runs each:

| | priorities lowered | all at normal priority |
| --- | --- | --- |
| all connections on one thread | 107, 103, 112 | 102, 100, 111 |
| unlisted connections apart | 125, 132, 143 | 135, 137, 132 |

So a small validator keeps one thread. A validator with several cores has the separate thread, so that handshakes and 1 MiB catch-up
frames never precede a batch; that was not measured alone. The table also shows that lower priorities gain nothing here.

**Validators below the generator and the gateways would free the few threads that every payment passes.** Those had a quarter of a
core each, and were runnable 93% of the time. With niceness 7, together with the separate thread, p99 rose from 131 to 191-335 ms,
and `byzantine` shed two thirds of its attack. Twice as many generator threads cost half a core at the peak and
did not help `byzantine` either, so only small pools get a spare thread.
