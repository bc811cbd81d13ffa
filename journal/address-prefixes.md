# Address prefixes

## Problem

On separate machines, `cluster-mixed` saturated the slowest validators. Each received 46 MB/s, for which its network tunnel took
a core, and a gateway sent 209 MB/s. Two addresses are 64 of a payment's 155 bytes, and a validator already has nearly all of
them. The state thread, at 0.62 cores, could take no further work.

## Decision

`PrefixedVote` sends 7 bytes for a truncated address: a marker in the existing compact form, and 6 bytes of prefix.

**Length** (calculated). A prefix resolves to the oldest account that has it, so an address fails with probability N / 2 / 2^bits.
At 40 million accounts and 800 addresses, 4 bytes fail nearly every batch, 5 bytes one in 70, which would be the p99, and 6 bytes
one in 18,000. The plan had been 5.

**The index** (compared on paper).

- Hashing only the prefix: a sender chooses recipients freely, so it could build a probe sequence of any length.
- A second index by prefix: 13 more bytes per account, and a second bulk load at each start.
- Genesis indexes, as in catch-up: exact, but a real network's accounts are opened later.
- Chosen: one index, with the oldest account of a prefix under the prefix's hash and later ones under their address's hash. A
  lookup takes at most two probe sequences, and nobody can make an existing account's prefix ambiguous.

**The thread** (compared on paper). The precheck needs the accounts and precedes the workers. Resolving on a worker would
thus add a job and two wake-ups to each batch, or verify the signatures of replays. So the receiving thread resolves, from a
lock-free copy of the index's directory that is replaced every 250 ms. A lock would let a preempted reader block the state thread.
The state thread looks up only what that copy lacks, after the preceding certificates. The worker compares the batch id.
[Prepared batches](prepared-batches.md) overturn this: the worker resolves and prechecks too.

**What to truncate, at first.** Sign-ups put a new recipient into most batches, so a recipient had to be in a cache of certified ones, for a
second. That age stands in for tracking acknowledgments. No cache can hold the senders, and `sequence > 0` would prove nothing,
so senders are truncated optimistically.

**With the opening fee,** a transfer itself says whether it has a new recipient. So every address of a transfer without the fee is truncated, and
the cache is deleted. Six gateways at 200,000 payments/s to 27 validators then sent 614 instead of 676 MB/s. Unpaid openings cause misses, so the first two
misses of a period restore full recipients alone. A network without a fee therefore loses what the cache saved.

**Misses.** The fallback is the full batch, to that validator alone. An unknown sender is refused, which soon restricts its client.
But a client can reconnect, or create an account with its own prefix before it funds its own, and then every valid payment of it
causes a miss. So the bound does not depend on clients: four misses per validator in each aligned period of 4 s, plus the batches
in flight. **Such a client can still turn the saving off at its gateway**, with one transfer per second. Naming the unresolved
transfers in the reply would fix that for unknown senders; collisions would need a search by subtree hashes. Neither is built.

## Measurements

`cluster-mixed` with all its traffic from the start, at a tenth of the rate, with 400,000 accounts, 7 validators and 2 gateways on one
machine of 32 cores. Development builds of one commit, with `truncates_addresses` off and on, ran side by side for 8 s. Loopback
gateways send coordinate hints, and batches were small, so both columns include more fixed bytes than a cluster has.

| gateway bytes per transfer, three runs | full addresses | prefixes |
| --- | --- | --- |
| 2 validators down | 1,558; 1,572; 1,684 | 1,351; 1,349; 1,428 |
| all up | 2,094; 2,369; 2,299 | 1,836; 1,747; 1,949 |

Other work overloaded the machine in the third run of the first row and the last two of the second. The remaining pairs saved 37 to
45 bytes per transfer and validator. The sampled validator had 0 to 3 misses per run, and every audit passed. CPU time per transfer
differed by at most 6% in those pairs. Their p50 was worse with prefixes: 448, 142 and 76 ms against 256, 107 and 62. The load average
exceeded 150 and the generator's own delay was worse too, so latency and the state thread's share need a run on separate machines.

A first comparison at 40 validators, 13 down and 4,000 payments/s showed *more* bytes, 10,505 against 8,706. Its builds also differed
in the batching rule, and ran one after the other. Repeated once as above, it gave 7,999 with full addresses and 6,955 with prefixes.
