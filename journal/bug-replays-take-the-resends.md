# A client's shed replays took the resends of its payments

**Found by** [calculation](gateway-router.md#what-is-lost), and now reproduced in the router's model, in virtual time. Beside a fifth as many replays
that gateways always shed, 3,230 payments had no result 5 s after their arrival in a stall of 300 ms.

## Cause

An operation went behind the others after three selective sheds. So each replay took two resends at the first priority, which together exceeded the window's growth.

## Fix

An operation whose first attempt is shed selectively goes behind the others at once. That leaves 8 such payments.
`many_shed_replays_do_not_take_the_resends_of_a_stall` checks the p99.

Doing so after every selective shed left none, and 8 with twice the replays, but a burst then no longer drained oldest first.

A model that reviewed this found it worse than no fix in a partial slowdown, where payments too are shed selectively: they landed in a priority in which each
replay still had three resends. Now an operation that has left the first priority loses another with each selective shed.
`payments_of_a_slowdown_or_short_stall_finish_beside_many_replays` fails without that. Demoting only on shed resends also broke the order of a burst.

The p99 of 30,000 payments in the model, and how many took over 5 s, with 500 ms at the reduced capacity:

| capacity | replays | no fix | first fix | now |
| --- | --- | --- | --- | --- |
| 0 | 10% | 3.9 s; 0 | 1.5 s | 1.5 s; 0 |
| 0 | 20% | unfinished; 7,228 | | 1.7 s; 5 |
| 8 of 26 | 10% | 3.2 s; 0 | 6.8 s; 3,227 | 0.8 s; 0 |
| 8 of 26 | 20% | unfinished; 3,232 | | 3.4 s; 0 |

## Open

Each has an expected failure.

- `overloaded` does not say why, so a payment that is shed while others complete still waits behind the replays.
- A gateway that sheds nothing keeps its accounts with 800 ms of added delay, though not with 1.5 s. Payments finish, so this is a matter of speed, and
  we tried no fix. Moving them for delay is what turned delay into work in the old failover.

## A test that any change could fail

With this fix, one of the 24 seeds of the `Mixed` overload scenario fell to 74%, below the floor of 78% for each seed. Over 96 seeds, the mean was 88.7% before and 88.9% after,
and two seeds were below 78% in both. So the floor had held only for that sample. The test now runs 96 seeds with the same mean and share of passes. Fewer than
one in 24 may be below 78%, and none below 70%.
