# The gateway router

## Problem

The [old failover](client-failover.md) turned delay into work. It resent to another gateway after 500 ms of silence, which a stalled
validator causes at all gateways at once. Payments served as probes of a dead gateway. Any `overloaded`, even of a lookup, diverted all
of a client's traffic: 46% of operations left their gateway in one collapse, against 1% before it. A payroll was resent while its first
copy was uploading. The code owned a clock and sockets, so none of this ran in virtual time.

Unless stated, the figures are from the model in `crates/client/tests/router`: six gateways, 20,000 payments/s, a capacity of 26,000, and
30 ms per payment. They are virtual time, not a benchmark.

## Telling failures from delay

| question | rejected on paper | chosen | slowest payment |
| --- | --- | --- | --: |
| Is the gateway dead? | A timeout on payments, which a stall triggers too. Frequent keepalives, for 25,000 idle clients. | A probe after 100 ms of silence | 473 ms |
| Is it alive and useless? | A readiness flag in the probe's reply, which a dishonest gateway sets | A clock that advances only while some gateway completes operations | 591 ms |
| Has it recovered? | Payments. A probe alone, which a gateway without validators answers. | A backoff, then one read | |
| Is the request still uploading? | The socket's write progress: the kernel or a proxy takes a whole payroll at once | Replies and probes acknowledge bytes, which gives a lower bound on the bandwidth | |

Pauses of 200 ms caused no resend at round trips of 2 to 700 ms. A client with one operation has no other gateway to compare with, and
loses 2 to 3 s to a useless one.

A real `wallet payroll` of 8,192 rows through a 256 kbit/s proxy took 16.5 s (one run, four validators, development build).

## Resends

New operations never wait, because a client cannot tell a shed lookup from a shed payment. Only resends have a window.

| attempt | result |
| --- | --- |
| Each shed lowers the window to the operations in flight | With 5% of always-shed replays, payments shed in a 300 ms stall were open 3 s later. A shed that followed a frame's results closed what they had opened. |
| Each shed resend takes one from the window, and its success adds a half | A 3 s burst took 3,293 ms and 2.41 sends per payment |
| Success adds an eighth if a resend was shed meanwhile | 3,118 ms and 2.08 |
| No growing backoff while results arrive | 3,043 ms and 2.08 |
| Strictly oldest first | The replays took all resends. An operation now goes behind the others after three selective sheds. |
| Only the first priority is tried | At a slow gateway it was never empty, and a payment waited 4.1 s. Each priority may now overflow. |

After a stall of 1 s, p99 is normal within 3.7 s, of which the spare capacity needs 3.3. The slowest payment took 3.7 s. A wrong guess
blamed the priorities for that, but without them it took 3.1 s: new payments keep their share, so the backlog gets only the spare capacity.

At 2 and 10 times the capacity the validators were never idle, and resends added 7% and 0.7% to the offered load.

## What is lost

The latency balancer is gone: a gateway that is slow and sheds nothing keeps its accounts. By calculation, if over 6% of a client's
transfers are shed every time, their resends exceed the window's growth, and shed payments wait behind them.
