# The streaming feed

## Problem

A page has 1,000 payments, so a reader 50 ms away got 14,000 of 30,000 credits/s. An exchange needed a connection for each deposit address. A cursor was valid
at one indexer, so a failure or a load balancer meant reading the feed again from its start.

## A cursor for any indexer

Indexers store the same transfers in different orders.

| option | verdict |
| --- | --- |
| The date of the last payment, less a margin | Wrong. A certificate can reach the validators any time after its votes, so the second indexer may hold an old payment that the first never had |
| A hash of the set of delivered payments | Exact, but checking it reads the whole feed |
| The positions in all 40 archives | 1.6 KB for each event, and each indexer would keep a map from them to its log |
| The time up to which the first indexer had everything that a quorum listed | Chosen. The second skips what a quorum had confirmed to it by then, and two quorums share an honest validator |

Each side takes the safer of its clock and its newest record's date. The marks are thinned logarithmically, so they take a few kilobytes.

The paged feed still refuses a foreign cursor. Its readers rely on getting each payment once, and would credit the repeats. The Rust client repeats such
a request instead, which behind a balancer reaches the right indexer. Behind round-robin nginx and two real indexers, a plain HTTP reader that restarts after each refusal got 100 of 3,001
payments in 100 requests. With `hash $uri consistent` it got all, without a refusal.

With 4 real validators, a reader of 30,000 credits/s moved to a second indexer after a SIGKILL. It ended at the validators' count of 603,000, with 116,000 repeats.
The first attempt had no repeats and showed nothing: both indexers had stored the same order, so the cursor was exact.

### Indexers that were never complete

The first version marked an indexer complete whenever it was current, which includes payments that it has only counted in a gap. A reader that moved from such an indexer
to a whole one ended with 22,441 of 53,974 credits, on 4 real validators, and the second reported nothing missing. An indexer with one source overstated its progress too, with scripted validators.

| option | verdict |
| --- | --- |
| No marks while any account has a gap | A store that started after pruning would never issue a useful cursor, for any account |
| Hold a cursor's time while its accounts have a gap | Not enough: after a fill, a lagging reader gets the old marks before the payments that filled it |
| The same until the reader has passed the last fill, unless its time is after the checkpoint's | Chosen. A reader that came from a whole indexer, or started with `latest`, is not held |

Fewer sources than a quorum now give no marks. The price is repeats, or a 410, in place of a silent omission.

## Sets

A stored registration would exist at one indexer, and need a lifetime and a quota. So the request of each connection carries the addresses. Up to 16 use the index.
A larger set scans the log, which costs the same for 100,000.

## Priority

These are single runs on the machine of [the segments](indexer-segments.md), at 200,000 transfers/s with a retention, 30,000 credits/s and a round trip of 50 ms.
Eight clients without a rate limit read pages of 1,000 certificates, which takes all remaining cores.

| history queries | lag p50, p99 | pages/s |
| --- | --- | --- |
| None, and a set of 100,000 addresses | 75, 144 ms | |
| With a separate queue and rate for feeds | 196, 378 ms | 266 |
| Also on threads with niceness 10, two runs | 113, 174 ms and 116, 192 ms | 417 and 408 |

A separate queue was not enough, because the queries delayed the commits. The last row also has the segments' third version, so it overstates the gain of the niceness.
