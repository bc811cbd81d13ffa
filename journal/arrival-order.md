# Shed payments keep their order of arrival

## Problem

At full size, a backlog of 5 s made some payments wait for 37 s ([the table of times](time-0.5.md)). The measure here is the **order ratio**: the slowest payment, over the longest wait
if the same certificates had come in the order of arrival. Its limit is 1.3.

The suspected cause was real: a client's new operations never waited, and its resends had about an eighth of a saturated flow. It was one of five.

| cause | fix |
| --- | --- |
| A gateway served new and resent operations alike | It serves a connection's lowest tag first, and the client's window counts only resends |
| Nothing ordered the backlogs of different clients | The gateway remembers first arrivals, and half of each admission goes by them |
| A timeout, or three sheds beside any result, sent an operation to the end of its client's backlog | A retry keeps its tag. A shed counts only if the gateway has passed over the operation, which its queue never does |
| Gateways get unequal shares of a slow validator: 1,650 and 2,250 payments/s in the simulation | A client moves its oldest operations to a gateway whose backlog is younger. One that is shed there returns |
| **An account's second payment waits for its first, and then crosses the whole backlog again** | It inherits the position of the first, at the client and at the gateway |

## Options

| option | judgment |
| --- | --- |
| The gateway holds the backlog | Millions of operations in memory, and no reply within the documented 2 s |
| The client states its age | It can lie |
| A shed reply carries a signed ticket | A new message in every SDK, and clients of release 0.5.0 would starve behind it |
| New operations wait at the client, and clients take equal turns | No order among wallets with one payment each, and replays would block their client |
| **The gateway remembers when it first saw each shed operation** | Chosen. No message changes, and HTTP clients need no code. It costs 24 MiB during an overload, and up to three lookups per transfer |

Order and isolation conflict: in strict order, a modest client waits behind a flood's backlog. So only half of an admission goes by age, and only to resends.
A client whose resend was just served gets its next first turn by the time of that service. Otherwise 20 connections with old operations would take all first turns.

## Steps

The overload simulation has four validators, of which one is down and one serves 4,000 payments/s. A burst has 2.5 times that rate, between loads of half of it. Rows are cumulative.

| change | one client | two clients, beyond their timeout | 200 clients | 120 clients with home gateways |
| --- | --: | --: | --: | --: |
| Tags, remembered arrivals and the window of resends | 1.00 | 1.14 | 2.18 | |
| A time of arrival pays for its client's lowest tag | 1.00 | 1.14 | 1.69 | |
| A queue's sheds demote nothing, and count toward the backoff | 1.00 | 1.10 | 1.65 | |
| Moves to a younger backlog | 1.00 | 1.07 | 1.44 | |
| A turn ends with the client's resends | | | 1.42 | |
| A client with a backlog gets one new operation per turn | | | 1.23 | 1.35 |
| A small window shrinks slowly, and overloaded gateways count as stalled only after 5 s | 1.00 | 1.08 | 1.23 | 1.12 |

The last column's burst lasted 2 s in the upper row, where the small window alone gave 1.20, and otherwise 3 s.

**Wrong guesses.** A larger share for age made the last column worse: 1.76 with three quarters, and 1.95 with seven eighths, probably because operations that had changed gateways depended on the turns.
Faster growth of the window gave 1.79. The simulation also hid the last cause, because each of its accounts pays once. With a ratio of 1.00 there, real processes had 2.40, and 1.34 once successors inherited
(40 validators, a million accounts, one run each).

## Real processes

The burst of `overload-order`, with a shorter tail and the rates times 0.2 to 0.3. Four validators, of which one is down and one has a sixteenth of a core, two gateways and 4 million accounts
share 8 cores with the generator, on a machine whose load was 60 to 130. The builds have no LTO, and alternate. The new one also has the same release's other changes to gateways and validators.
The wait in the order of arrival is computed from counts per second.

| clients | order ratio before | after | slowest payment before, s | after | payments/s in the backlog before | after |
| --- | --- | --- | --- | --- | --- | --- |
| One per thread | 3.63, 2.81 | 1.19, 1.19 | 10.7, 16.5 | 4.3, 7.2 | 41,700, 33,200 | 39,300, 31,100 |
| 1,000 connections | 3.91, 3.70 | **1.53, 1.51** | 10.4, 10.0 | 6.9, 4.3 | 36,400, 36,200 | 30,900, 36,500 |
| Wallets | 2.82 | **1.51,** 1.23 | 14.2 | 5.4, 5.6 | 23,500 | 26,600, 24,300 |

So 1,000 connections miss the limit, and wallets do in one run. With 1,000 connections the p99 was 1.37 and 1.14 times that wait.
The goodput with one client per thread was 6% lower in both pairs. The machine's noise is larger than that, so a cost is neither shown nor excluded.

## What remains

- Each waiting payment of an account adds one round trip under load, about 0.4 s. That sets the maximum of a short backlog.
- A wallet that uses the HTTP API is absent for up to 2 s between attempts. In virtual time, the slowest of 6,000 such wallets took 8.3 s against 6.2 s, and one without a backoff gained at most 1.6 s.
- A preflight of recipients names no sender, so nothing can pass its position on. A stream's are served first, and the other preflights pass theirs on. If preflights are the bottleneck,
  payments without an account's preflight thus overtake the others. With both kinds in one queue the ratio was 1.34 to 1.44, but each waiting payment of an account crossed that queue again.
- An ingress falls back to its own batches when its batcher sheds, so the order holds within each gateway only.
- A sender of valid payments can keep an old backlog, and with it half of each admission.
