# Four tests failed in their set-up on a busy machine

**Found by** a CI run at a load average of 200 to 300 on 32 cores. To reproduce them, each test ran on one core beside 6 or 10 busy loops.

| test and failure | cause | fix |
| --- | --- | --- |
| `unread_replies_do_not_exhaust_a_gateway`, `unfinished_frames_do_not_exhaust_a_validator`: "every client connects" | One handshake every 5 ms is more than a starved server completes within the handshake timeout of 5 s. Only the gateway's test reproduced it | `open_connections` repeats an attempt that lasted that long, at half the rate in each round. An earlier failure still fails the test, and the number of connections is the same |
| `unread_replies_do_not_exhaust_a_validator`: "a socket queues 0 bytes" | The clients send for a fixed time, and the test took one sample afterwards. A starved validator had built no backlog of replies on any of the 200 sockets | The test samples every 500 ms, and adds single clients until a socket has queued 16 KiB. Each sample must be within the cap. Before, one queued byte was enough |
| `slots_that_reach_a_quorum_of_locks_in_a_recovery_after_the_drain_are_resolved`: no attack refused | An attack without all replies after 5 s counts as unfinished. Busy loops did not reproduce it; stopping the validators for 8 s did | A run without a refused attack must certify each slot with a quorum of locks, and a longer run follows, at most twice. The first run with a refused attack has the original assertion |

**Failed attempts.** Sampling until any byte was queued passed on 36 bytes. Replacing all 200 clients repeated the overload until the test's timeout.
Requiring every slot of a stalled run to be certified failed, because only 23 of its 204 slots had reached a quorum of locks.

**Unchanged.** The honest client has 20 s and a scenario 120 s. The first limit is a requirement on the product, and beside 10 busy loops on one core the validator's payroll has exceeded it.

**Undone.** A reviewer found that the first and the third fix repeat a failed attempt with other timing, so a server that stalls could pass. Only the second stays, and those tests can still fail at such a load.

**The validator's test.** `unfinished_frames_do_not_exhaust_a_validator` sends up to 6 GB through TLS while its later clients connect. On one core
beside 0, 3 and 7 busy loops, its slowest handshake took 0.7, 1.3 and 3.7 s. Beside 12, two of three runs failed, and each error was the handshake
timeout of 5 s. A thread of its own for each client's handshake did not help: again two of three failed. The test is unchanged.

It failed once more at a load of 60 to 100, with "every client connects". By the code, a validator accepts and performs handshakes on the main thread, which has a lower priority and also decrypts the flood,
so each step waits for a round of all readable connections. A thread for handshakes alone, with its own I/O driver, would end that. It is not built.

**Three workload tests.** A CI run at a lowered priority and a load average of 130 to 180 failed that test and three in `workloads.rs`. Every audit passed.
In one, 75 of 1,856 payments became final after the drain of 5 s, with a maximum latency of 5.5 s. In one, no attacked slot's certificate had been pruned yet, which
the test requires as coverage. In one, an attacked slot was certified once, which is safe; probably a relay had completed a transfer whose conflict was late. These tests are unchanged too.
A second run at a load average of 190 failed two workload tests. Each such test runs a whole network under load, so `.config/nextest.toml` now counts it as four threads, which runs fewer other
tests beside it. That does not protect it from other programs' load.

All 15 workload tests later passed once at a load average of 60 to 88. Their arrivals, faults and drain follow the wall clock, so a stall of several seconds still fails them, and no change that is as strict was found.

**A pause that had not begun.** `embedded_store_serves_every_route` once saw `final` where it expects `expired`, at a load average of 130. It pauses two of four validators and then pays with a deadline, so that the preflight
cannot finish. SIGSTOP stops a process only when one of its threads gets a core, so the probable cause is a validator that still answered. Two honest locks then rightly make the payment final. The test now waits for the stop.

A model that did not write that change, `adf39ec1`, reviewed and **accepted** it: no assertion, deadline or timeout changed. The other explanation, a signature after the deadline, would be the system's fault. But the service sets the
Unix time before each poll, and the poll expires payments before it starts an action. A small program with a starved main thread showed the mechanism: its other thread answered after SIGSTOP in 19 of 20 trials,
for up to 84 ms, and in none of 20 after `waitid`. The test's failure itself was not reproduced.
