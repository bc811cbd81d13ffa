# Clients leave a slow gateway

## Problem

A client reacted to silence, shedding and stalls, and never compared latencies. With 400 ms added to the link of one gateway of three, the p99 was 430 ms instead of 17,
for as long as the fault lasted. In the router's model, a gateway kept its accounts with 800 ms of added delay.

## Options

| option | result |
| --- | --- |
| Move open operations after a timeout | Not built. That is what turned delay into work in [the first failover](gateway-router.md). |
| Time the probe frames | Not built. A connection task answers them, so they miss a slow engine and a slow route to the validators, and HTTP has none. |
| Time reads that are sent only for that purpose | Not built. A stall of the validators would make every client send them, and a gateway can answer one without doing anything. |
| Count every result | Rejected. A refusal is unsigned, so a gateway that refuses at once would attract all payments. `prompt_refusals_attract_no_payments` guards that. |
| **Compare the latencies of certificates, and send only new operations elsewhere** | Chosen. Nothing is sent twice, and one type serves the Rust client and both SDKs. |

A gateway is slow if three samples, at least 100 ms apart, each exceed twice another gateway's worst of the same period by 20 ms. A stall of the validators delays both sides.
A client that uses one gateway has nothing to compare, so above 50 ms it sends a single payment to the next. Single payments also test a slow gateway. Both kinds of trial back off to one in 256 payments.

## Gain of this change alone

In the router's model, with six gateways, the p99 from 2 s after the fault is within 1.5 times the undisturbed one, for 100, 400 and 800 ms, with and without a home gateway.

Real processes: 4 validators of which one is down, 3 gateways, 1,000,000 accounts and 15,000 payments/s on 10 cores of a busy machine, with the validators on tmpfs. One run, with 12 s for each fault; the audit passed.
The p99 is the median of the per-second values, in ms. The figures of release 0.4 are of an earlier run on 5 cores.

| fault at one gateway | release 0.4 | now | each second now |
| --- | --: | --: | --- |
| None | 17 | 21 | 27, 28, 21, 15, 10, 25 |
| 400 ms on its clients' link | 430 | 26 | 1,245, 1,049, 80, 13, 13, **414, 418**, 17, 22, 26, 14, 15 |
| Stopped for 180 of every 200 ms | 496 | 28 | 664, 39, 12, 14, 27, 33, 39, 28, 28, 23, 16, 26 |

**Wrong guess:** that a slow gateway always yields samples. A sudden delay first makes it silent or suspended, and its operations complete elsewhere. When that ended, it got all its accounts back,
which probably explains the two bold seconds. Such a timeout now counts as three slow samples, so only trials return. With that fix, a second run had a p99 of 9 ms without the fault,
1,147 ms in its first second, and 9 or 10 ms in each of the other eleven.

## Faster gateways that shed

A gateway got no diverted payment while the client had a backlog for it. But resends kept that backlog empty, while many payments were shed once. Now each shed must also be paid for by 16 results.
In the router's model, with 200 ms added to one gateway of six, and little room at the others:

| | sends per payment, before and now | p99 in ms |
| --- | --- | --- |
| The slow gateway is the home gateway | 1.89, 1.07 | 361, 241 |
| No home gateway | 1.20, 1.11 | 99, 240 |

The second p99 is the price: the excess stays at the slow gateway, instead of being resent until a fast one has room.

## Limits

- A client that only reads has no samples, and stays.
- A wallet that makes fewer than 16 payments in its lifetime stays too. A trial may cost it a handshake.
- A recovered gateway gets its accounts back after up to 8 s and 256 payments.
