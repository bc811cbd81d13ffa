# The gateway's engine waits for no job

## Problem

The engine task waited for a Rayon fork and join at each batch, so the slowest descheduled verifier stopped the gateway, votes included. Every vote and acknowledgment
polled all components.

## Changes

| change | reason |
| --- | --- |
| Verification is a job, and its result an input | One job for each class keeps a sender's order, and the window needs no count of payments under verification. The due batch is held meanwhile, or a retry would use up its interval. A job under 0.6 ms runs in the engine, because two wake-ups cost more. |
| A poll evaluates nothing after a vote that completes no quorum, or after an acknowledgment | Those are about 65 of a batch's 70 responses. The rule is inside `Driver::poll`, so every host and simulation runs it. |
| The hedge delay doubles while more than f expected votes are missing | More than f cannot be faulty, and the others are no quorum, so a hedge only adds votes to an overload. `pause_of_all_validators_causes_no_hedge` covers it. |
| While batches queue, they are divided at 4,096 transfers instead of 1,024 | A queue overlaps them anyway. |

## Measurements

Validators, 2 gateways and the generator ran on 10 cores with IFMA, with TLS, for 4 s. Every audit passed. **Other load kept the rest of the machine and its disk saturated,** so equal runs
differ by a factor of two in latency and by a fifth in rate. Only CPU times and large, repeated differences mean anything. A cell lists every run.

`peak-one-machine` with 13 validators and 4,000,000 accounts, on tmpfs, with 140,000 transfers/s offered:

| build | transfers/s | gateways' µs per transfer | a validator's |
| --- | --- | --- | --- |
| Before these changes | 110,914, 114,132, 121,294 | 13.1, 12.8, 12.5 | 3.90, 3.83, 3.74 |
| The first three, the engine thread and the skipped turns below, and the clients' [comparison of gateways](slow-gateways.md) | 99,813, 101,848, 103,960 | 15.2, 14.9, 15.0 | 3.95, 3.91, 3.86 |
| The same, with the later division | 99,515, 91,233, 112,170 | 15.0, 15.0, 13.9 | 3.92, 3.85, 3.60 |
| *Ten minutes later* | | | |
| Before these changes | 96,483, 116,294 | 13.8, 13.4 | 4.09, 3.79 |
| The first two | 92,110, 97,697 | 14.7, 14.5 | 4.14, 4.09 |
| The second row, without skipped turns | 88,692, 83,658 | 15.6, 15.6 | 3.97, 4.08 |

**No change raised the rate here.** The builds also differ in the validator and the generator. Those runs do not show whether the engine thread or the comparison of gateways
lowered it, and an idle machine should repeat them.

The generator took 2 of the 10 cores there, because it signs every offered transfer. The fixed cost of a batch did not fall measurably: with 40 validators, 40% of a gateway's time is in the
kernel, mostly for waking the readers of its 40 writes. At the peak, copies of operations and page faults are a third of the engine's time.

## A thread for the engine: tried and not kept

This trial compared CPU time. [A later one](gateway-threads.md) compared latency, and kept such a thread.

With one Tokio worker instead of two, the gateways' CPU time fell from 23.2 to 18.7 µs per transfer in `retail` with 13 validators, but one thread for everything caps the rate. So we gave the engine and
the validators' connections one thread, left the clients on the workers, and had up to four other threads encrypt and write large batches. That took 18.7, 18.6 and 18.6 µs, against 18.9, 18.5 and 18.0
in alternating runs without it, and more at the peak. The saving of one worker is probably in the clients' frames and replies, which still crossed threads.

## The batch interval: tried and not kept

`retail` with 40 validators and 2,000,000 accounts, on tmpfs, at 10,000 transfers/s. A batch cost each validator about 0.8 ms, so the cores were saturated by fixed costs.

| rule | p50, ms | p99 |
| --- | --- | --- |
| **5 ms, growing to half of the queueing time** | 22, 31, 26, 28, 55 | 45, 63, 52, 64, 139 |
| A fixed 10 ms | 15, 19 | 44, 38 |
| A fixed 15 ms; 20 ms | 23; 22 | 49; 34 |
| The average latency above the lowest, with and without aligned powers of two | 23; 26 | 45; 50 |
| 1 or 1.5 times the average latency, likewise | 18 to 29 | 37 to 105 |
| A batch skips its turn while an earlier one is late | 18, 21, 38 | 47, 36, 138 |
| The same, but it leaves at that one's quorum, unaligned | 24, 32 | 50, 75 |

The interval follows the queue, so it settles where the cores are just saturated, and a fixed 10 ms beat it by a quarter. With 13 validators at 50,000/s the cores had room, and 10 ms raised
the p50 from 10 to 14 ms. So no default changed.

Skipping a turn found the better interval by itself. But on the shared disk its p99 was worse in three of three pairs (110, 175 and 258 ms, against 104, 106 and 149), and it delayed the batches after
a hedge. Limited to 20 ms and to overlapping batches, it still took one overload seed below that test's floor of 78%. It deserves another try on an idle machine.
