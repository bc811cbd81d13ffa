# One thread owns the state machine

[Other threads now run it too](validator-rounds.md), but none waits for it.

## Problem

[Gateway threads that take a mutex](validator-cost.md#threads) had the lowest latency on a quiet host. On busy hosts they collapsed. In traces of a prototype's benchmark, a gateway
thread read no socket while it verified, a hold lasted up to 38 ms, and the store spent up to half of its time waiting for the mutex, beside idle cores.

## Design

The state thread alone runs the `Validator`. Completions and commits reach it through an unbounded queue, ahead of all requests, so no worker or store ever waits for it. It
releases jobs, replies and the next commit after at most 300 µs and one step. One socket thread serves the listed gateways for every four workers.

## Result

The replay: one validator of 40 on 4 cores, 16 million accounts, 200,000 payments/s with the mixed traffic, 6 s. Other cores of the machine ran compilers, and **one build's p99.9
ranged from 34 to 191 ms,** so single runs show only large differences.

| share of each core taken | build | CPU s | vote p50 / p99 / p99.9, ms | settled per second |
| --- | --- | --: | --- | --: |
| 25% | Mutex | 16.9 | 15 / 37 / 47 | 200,000 |
| | State thread | 16.9 | 21 / 46 / 53 | 200,000 |
| 50% | Mutex | 13.5 | 174 / 391 / 475 | 188,000 |
| | State thread | 14.2, 14.4, 14.5 | 108 / 242 / 262, 272 / 376 / 417, 129 / 277 / 308 | 200,000, 191,000, 205,000 |

**By itself, the change gained nothing at 25%,** where this machine has CPU time to spare, unlike the prototype's. Its value is that work can leave the serial thread, and that
[side traffic can be limited](side-traffic-budget.md).

## Fewer threads

With one state thread and the budget, before batches were prepared on workers. Each cell is vote p50 / p99.9 in ms. Compare only within a group.

| variant | 25% taken | CPU s | 50% taken | kept |
| --- | --- | --- | --- | --- |
| Four workers | 11 / 34 | 15.3 | 67 / 143 | yes |
| Four, and all workers 5 steps lower in priority | 13 / 41 | 15.8 | 101 / 237 | no |
| Two workers | 12 / 38 | 15.1 | 103 / 398 | no |
| Two, at the lower priority | 9 / 31 | 14.5 | 65 / 150 | no: one run, and it halves the capacity for verification |
| | | | | |
| Four workers, with reads on them | 16 / 44, 15 / 42 | 15.8, 15.9 | 279 / 473, 106 / 243, 158 / 364 | yes |
| Jobs under 768 transfers on only two of them | 19 / 55, 31 / 90 | 16.0, 16.2 | 96 / 200, 107 / 254, 156 / 329 | no |
| The same, with two socket threads | 19 / 54 | 16.4 | 79 / 201 | no: 1,700 context switches per second instead of 1,000 |

## Wrong guess

The serial threads were thought to lose their cores to the workers. With half of each core taken, the state thread ran 30% of the time and waited 67%, and the socket thread 30% and 60%.
Lowering the workers' priority changed neither figure. Both threads are saturated there, and the validator used only 1.6 of its 2 cores. So the next gain is less work on these two
threads, such as the socket thread's verification of certificates. The backlog signal does not see a queue in front of that thread.

## Less work on the two threads

A profile of the replay with IFMA and hints, in percent of the validator: the gateways' workers 35, the state thread 24, the socket thread 16, the store 11, and the side threads 13. No function outside the
signatures has over 5%. Wake-ups are about 11%, the allocator and copies 10%, and cache misses in the account table 12%. So no single change reaches 0.6 times the CPU time of release 0.4.0.

| change | its own gain | kept |
| --- | --- | --- |
| Certificates that wait together share one verification, which the state thread's introduction had dropped | Two take 85 µs instead of 120 with IFMA, and 281 instead of 394 with AVX2. The replay's gateways are not synchronized, and seldom form a group | yes |
| Workers hash a read's addresses to 64 bits, and the state thread records them only while another job runs | With preflights, that map had 14% of the state thread's samples. The profile was not repeated | yes |
| The next log payload is reserved at 1.5 times the last one's length | Not measured. Copies were 7% of the state thread | yes |
| Certificates are verified in the batches' job | Not built. The next batch's precheck, and reads, would miss their credits | no |
| Jobs every 6 or 8 ms, or from 1,536 or 2,048 transfers; the socket thread sleeps for 1 or 2 ms before it polls, and the state thread for up to 1 | 14.3 to 17.3 s of CPU time in five single runs without hints, against 14.3 and 16.8 for the default: no gain beyond the noise. The vote's p50 was 18 to 33 ms against 11 and 16 | no |

With preflights, the replay on a machine without IFMA now takes 4% more CPU time. Signatures are a larger share there, so that does not compare with the [earlier 16%](preflights.md#cost-to-a-validator).
