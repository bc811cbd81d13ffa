# A client's shed replays took the resends of its payments

**Found by** [calculation](gateway-router.md#what-is-lost), and now reproduced in the router's model, in virtual time. Beside a fifth as many replays
that gateways always shed, 3,230 payments had no result 5 s after their arrival in a stall of 300 ms.

## Cause

An operation went behind the others after three selective sheds. So each replay took two resends at the first priority, which together exceeded the window's growth.

## Fix

An operation whose first attempt is shed selectively goes behind the others at once. That leaves 8 such payments.
`many_shed_replays_do_not_take_the_resends_of_a_stall` checks the p99.

Doing so after every selective shed left none, and 8 with twice the replays, but a burst then no longer drained oldest first.

## Cost

Beside a tenth as many replays, the p99 of the stall's payments fell from 3.3 to 0.9 s, but 13 payments took over 5 s, where none had.

## Open

Each has an expected failure.

- `overloaded` does not say why, so a payment that is shed while others complete still waits behind the replays.
- A gateway that sheds nothing keeps its accounts with 800 ms of added delay, though not with 1.5 s. Payments finish, so this is a matter of speed, and
  we tried no fix. Moving them for delay is what turned delay into work in the old failover.
