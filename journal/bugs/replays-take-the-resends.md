# A client's shed replays took the resends of its payments

**Found by** [calculation](../gateway-router.md#what-is-lost), and now reproduced in the router's model, in virtual time. Beside a fifth as many replays
that gateways always shed, 3,230 payments had no result 5 s after their arrival in a stall of 300 ms.

## Cause

An operation went behind the others after three selective sheds. So each replay took two resends at the first priority, which together exceeded the window's growth.

## Two fixes, both undone

First, an operation whose first attempt was shed selectively went behind the others at once. A model that reviewed this found it worse than no fix in a partial
slowdown, where payments too are shed selectively: they landed in a priority in which each replay still had three resends.

Second, an operation that had left the first priority lost another with each selective shed. Demoting on every selective shed, or only on shed resends, broke the order of a burst.

The p99 of 30,000 payments in the model, and how many took over 5 s, with 500 ms at the reduced capacity:

| capacity | replays | no fix | first fix | second fix |
| --- | --- | --- | --- | --- |
| 0 | 10% | 3.9 s; 0 | 1.5 s | 1.5 s; 0 |
| 0 | 20% | unfinished; 7,228 | | 1.7 s; 5 |
| 8 of 26 | 10% | 3.2 s; 0 | 6.8 s; 3,227 | 0.8 s; 0 |
| 8 of 26 | 20% | unfinished; 3,232 | | 3.4 s; 0 |

With the second fix, one of the 24 seeds of the `Mixed` overload scenario fell to 74%, below its floor of 78%. That is probably chance: over 96 seeds the mean was 88.7% before and
88.9% after, and two seeds were below 78% in both. We replaced the test by one of 96 seeds with a quantile, but a reviewer found that less strict. So the test stays, and the fixes do not.

A third fix also required a result after the shed. It gave a p99 of 2.1 and 3.4 s beside 20% of replays, but its slowest payment took 5.7 s, so it was undone too.

A fourth followed the [order of arrival](../arrival-order.md), with which a gateway's queue causes no selective shed. A demotion at each selective shed gave a maximum of 3.8 s beside 20% of replays,
and one at the second changed nothing. The former failed `burst_drains_at_full_capacity_oldest_first`. It would also send a payment to the end of the backlog after one shed for unread replies, so it was not kept.

## Open

Each has an expected failure.

- `overloaded` does not say why, so a shed payment waits behind the replays.
- A gateway that sheds nothing keeps its accounts with 800 ms of added delay, though not with 1.5 s. Payments finish, so this is a matter of speed, and
  we tried no fix. Moving them for delay is what turned delay into work in the old failover. [New payments now leave it](../slow-gateways.md).
