# Lossy routes

## Problem

With f validators down, every payment waits for every other, and so for the worst route. At a round trip of 80 ms with 1% loss in each direction, the result depended on the
system's congestion control: Reno halved the goodput and had a p99 of 11 s. BBR, which the manual advised against, had a long tail even without loss.

## Options

A null protocol sent a request every 5 ms for 35 s and got 150 bytes back, through a delaying and dropping TUN device on Linux 7.3. Requests of 3 kB are a gateway's 5,000 payments/s, and
19 kB its share of the peak. A hedge repeats a request on another connection after 100 ms. One run each; the p99 of the whole run in ms, and the copies of each request.

| option | no loss, 19 kB | 1% loss, 3 kB | 1% loss, 19 kB |
| --- | --: | --: | --: |
| Reno | 81 | 24,116 | 36,650 |
| Reno, 4 connections with hedging | | 10,705; 1.97 | |
| Reno, 16 connections with hedging | | 198; 1.16 | 21,407; 1.99 |
| BBR | 221 | 315 | 437 |
| **BBR, restarted every 8 s** | 81 | 227 | 247 |
| The same, 4 connections with hedging | | 182; 1.21 | 223; 1.65 |
| The same, 2 connections that both carry everything | | 161; 2.00 | 187; 2.00 |

- **Reno** carries about 200 kB/s there, as the square-root law predicts, so more connections only multiply a small rate. CUBIC follows the same law at that loss; the test's network namespace did not offer it.
- **BBR** measures its round trip every 10 s, by keeping four packets in flight for 200 ms. That is 2% of the time on each of 27 needed routes. Linux has no setting for it, but selecting
  another algorithm and then BBR again resets the timer and keeps the congestion window. The product does so every 6 s, which leaves room for a keepalive interval.
- **Hedging** saves a further 24 to 66 ms for up to twice the bytes, which are a gateway's first limit. It would also break the order of a certificate and the next batch.
- **QUIC** was not built, because one socket option meets the limit of 300 ms. It would spare the batches behind a lost packet one round trip, but not the batch that lost it.

Both ends select BBR, since votes and read replies travel the other way. Relays, indexers and clients keep the system's algorithm.

## Result

3 of 4 validators at 80 ms, 3 gateways, 1,000,000 accounts and 15,000 payments/s on 10 cores, with one validator's links losing 1% for 12 s. One run each; every audit passed.

| ms | p50 | median of the seconds' p99 | worst second | worst second without loss |
| --- | --: | --: | --: | --: |
| Before, on a system with Reno | 2,523 | 11,141 | 16,777 | 98 |
| Before, on a system with BBR | 106 | 315 | 434 | 365 |
| Now, on a system with Reno | 98 | 250 | 295 | 108 |

**Wrong measurement.** Eighteen flows through one emulator thread saturated it, and every option had over 550 ms without any loss. The table has at most four flows in an emulator.

**Cost, not measured.** After a restart BBR probes for bandwidth for at least three round trips, which lengthens the queue of a saturated link.
