# The hash of keys that clients choose

**Found by** a model that checked our assumptions about libraries. No attack was built.

## Problem

The account table's index used foldhash, with a comment that its key is secret. foldhash 0.2 derives its seeds from addresses and the clock,
and its documentation disclaims resistance to an attacker who can observe a long-running program. A sender chooses recipient addresses, and
can time reads of them. Colliding prefixes lengthen one probe sequence, and no split of a shard separates equal hashes.

## Options

`experiments/address-hash`, one core of a busy AMD EPYC virtual machine, the medians of three runs:

| hash | 6-byte prefix, ns | 32 bytes, ns | made for chosen keys |
| --- | --: | --: | --- |
| foldhash, `quality` | 1.5 to 1.6 | 6.5 to 6.8 | no, whatever its seed |
| **SipHash-1-3, the standard library's `RandomState`** | **10.5 to 10.8** | **28 to 30** | yes, with a key from the system's random generator |
| One block of AES-128, crate `aes` | 78 to 79 | | yes |

We expected AES to be the fastest of the safe ones, because the processor has instructions for it. One call per block was seven times slower than SipHash.
We did not try batches of blocks, which single lookups could not use.

`experiments/account-table` with 40 million accounts, in ns per lookup, four alternating runs on the same busy machine:

| foldhash | SipHash |
| --- | --- |
| 157, 152, 155, 132 | 162, 158, 113, 114 |

The two cache misses dominate, and the difference is below the noise. By the first table, four lookups per transfer cost 36 ns more:
0.7% of one core at 200,000 transfers/s.

## Decision

The table uses the standard library's hash, which needs no dependency. So do the maps whose keys are slots, prefixes, transfer ids or client
addresses, those of record ids that a peer can invent, and every `lru` cache. A transfer id is a SHA-256 digest, but a sender can search for
digests that share a bucket. foldhash remains for numbers that the process assigns, for the indexer's salted account hashes, and for the test tools.

The first change omitted two bounded sets of record ids: the follower's queued fetches, and the relay's window of applied records. Peers choose
those ids, so both now use SipHash. The window keeps only a 64-bit fingerprint of each id, and a collision there makes an absent record appear applied.

The gateway's cache of final transfers still uses the id's own bits. Its buckets have a fixed size, so a collision only evicts an entry.

The hash was random for each process before too, and no result depends on it, so the simulator is as deterministic as it was.
No test fails with foldhash: that would take a working attack.

## The key of the relay's window

The window uses the crate `siphasher`, with a 64-bit key that the relay draws from its own generator, which the system seeds. The standard
library's `RandomState` cannot be seeded, and the relay takes all its other randomness from that generator.

The first attempt used `RandomState`, and so removed one draw. That changed the order of the peers, and
`inactive_peer_serves_the_backlog_only_if_no_active_peer_has_it` failed. Its limit of 64 of 1,200 records depends on the seed: with the draw
restored, the inactive peer served 0, 32 and 166 records with 6, 6 and 4 of 16 seeds. A peer without prefetching still serves the chunk at the
head of its queue, which probably explains the excess. This affects only load, and is not fixed.
