# Connection limits: who loses when a port is full

## Problem

Release 0.1.0 bounded each connection, but not their sum. 1,000 connections with an unfinished 6 MiB frame took a
validator to 8.2 GB. Its connection limit of 32,768 ignored the open file limit, so idle connections took the descriptors
of its storage, and it aborted. HTTP ports and admin ports ignored that limit too. The one shared budget, for HTTP bodies,
answered 429 when it was full, so stalled uploads kept every payroll out.

## Options

Only the last was built. The others were rejected by argument, except the first, which HTTP had.

| at the limit | result |
| --- | --- |
| Refuse the newcomer | Whoever fills the budget first owns it. The payroll did not complete in 20 s. |
| Make readers wait on a semaphore | The same, with deadlock among partial frames. Reserving the declared length avoids the deadlock, but then a 4-byte header holds 6 MiB. |
| Only a deadline for each frame | The bound is the link's rate times the deadline: 7.5 GB for 1 Gbit/s and 60 s. |
| Evict the largest buffer | 32,768 buffers of 8 KiB fill 256 MiB, and then the honest payroll is always the largest. |
| Evict the oldest | A fast client turns the budget over before a slow honest upload ends, and cheap requests keep its connections fresh. |
| Evict from the address that holds the most, and there the most stalled | An honest address is safe while another holds more. Behind one address, a buffer that progresses outlives those that do not. |

`transport/src/pool` implements that once, for handshakes, framed connections, HTTP and admin ports. It replaced the
validator's budget for replies, the semaphore for HTTP bodies and the queue of handshakes. A listed key's connection has no
meter, so its path gains tests of an `Option` and the frame deadline, but no lock, copy or allocation. The cost in CPU time
for a gateway's clients, which all have meters, was not measured by itself.

## Measurements

The tests of `crates/cli/tests/cli/exhaustion`: 4 validators, a gateway, an indexer and one genesis account over loopback, with
real signatures, TLS and fdatasync, on a 32-core machine under other load. The figure is the largest peak resident set of
any process, in three runs after the change. The tests kill a process beyond 805 MB. The first two "before" figures are from
the release binary of 0.1.0 without that cap, and all others from test builds.

| load | before | after |
| --- | --- | --- |
| 1,000 unfinished frames of 6 MiB at a validator | 8,203 MB | killed at the cap, 515 and 506 MB |
| 1,000 unfinished frames of 1 MiB at a gateway | 1,080 MB | 268, 296 and 308 MB |
| 1,000 unfinished HTTP bodies | the payroll never completes | 464, 326 and 336 MB, and it completes |
| 3,000 connections with unread feed pages | killed at the cap | 379, 361 and 350 MB |
| 1,000 connections that ask a gateway for 7.6 MB each and read nothing | not measured | 432, 417 and 387 MB |
| 1,024 idle or busy connections to a validator with 1,024 descriptors | it aborts | a gateway and a wallet connect and pay |
| 1,024 idle connections to each port of a gateway or an indexer | the honest client times out | it completes |

## Failures and wrong guesses

- **Eviction alone is no bound.** The first version removed an evicted connection's bytes from the sum at once, and the
  validator still reached the cap. The evicted task frees its buffer only when it runs, and every task that is ready before
  it can read 6 MiB. Now reads wait while evicted connections hold more than a quarter of the budget, which gave the 515 MB.
  The first of the three runs above precedes that change.
- **Unread replies are mostly not in the process.** Two tests of unread replies passed without any fix, at 144 and 390 MB,
  because Linux queues up to 4 MiB for each socket. That memory is in no resident set, and its exhaustion affects listed
  peers too. `TCP_NOTSENT_LOWAT` limits the unsent part to 128 KiB, and unlike `SO_SNDBUF` does not limit the window. The
  tests now also read the sockets' queues.
- **Evicting stalled handshakes was not enough.** The accept loop gave each one 0.5 s, so with 44 handshakes it accepted 88
  connections per second, and a full backlog of 4,096 would delay a listed gateway for 46 s. Refusing at once would instead drop
  most of an honest burst of reconnections. The loop now waits only during the first 2 s in which the backlog is not empty.
- **`BodyExt::map_frame` drops a body's size hint.** Metering request bodies with it turned the immediate 413 for an excessive
  `Content-Length` into a timeout, which an existing test caught. The body reader reports its buffer instead.
- **Half of the descriptors for each of a gateway's ports** would cut the binary port from 18,450 to about 9,200 clients at a
  limit of 20,000, even with an unused HTTP API. The ports share one pool when descriptors are short.

## The work of closed connections

A gateway does not cancel it, but each operation keeps its weight in the admission window until its last reply, so
reconnecting adds no work beyond the window. An indexer's reads stayed in the blocking pool's queue after their connection
had closed; they are now cancelled.

## What remains

TLS keeps up to one partial record for each connection outside the budget, and over HTTPS up to 64 KiB of unsent records. Only the
connection limit bounds those. Clients behind the same address as a busy flood, and all clients under a flood from more
addresses than there are handshakes, are admitted only by chance. That includes listed peers, whose key is unknown until
their handshake ends; their established connections are not affected.

## Idle connections outlasted busy ones

With 1,024 descriptors, 600 idle connections from distinct addresses all stayed, while only 59 of 200 busy wallets behind one
address connected. The pool examined one candidate, the top of the max-min ranking, which belongs to the largest address.
A unit test even asserted that an address replaces only its own idle connections.

| option | result |
| --- | --- |
| Take the idle connections of all addresses first, in the same ranking | Chosen. It costs one more list per ranking. |
| The same for handshakes | Rejected: there "idle" means older than 0.5 s, so one address could evict every slow client. |
| A connection is busy while any buffer is not empty | Built and removed: one byte of a frame would hold a connection until its timeout. So an upload that lasts longer than the idle time can lose its connection in a full pool. |
| An HTTP request without a body is busy until it is answered | Chosen, for long polls. |

Still open: a new connection counts as busy for one idle time, so addresses that reconnect continually get their equal share.

## Memory inside rustls

rustls holds up to 64 KiB of an incomplete handshake message, also after the handshake: 2 GiB for a full pool. It does not report
the size, so the meter charges the ciphertext since the last read that produced plaintext. That misses at most one read.
HTTPS is charged from its first byte, which bounds its handshakes' memory without a second pool and its share of the descriptors.
