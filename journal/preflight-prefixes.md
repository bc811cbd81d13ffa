# Prefixes in preflights

## Problem

On separate machines, [wallets raised a validator's input](separate-machines.md#wallets-at-the-peak) from 49 to 78 MB/s, and the kernel and the tunnel take a third of its host.
By the encoding, the difference is 200,000 deliveries of 55 bytes, and at 17 of 27 validators 260,000 states of about 62 and 200,000 recipients of 53. Each has a nonce of 16 bytes and an address of 32.

## Options

Only the first two rows were built. The savings are computed for one validator in `cluster-wallets`.

| option | MB/s | verdict |
| --- | --: | --- |
| Six bytes for an account whose predicate implies its existence, and one varint for the shape | 11 | **Chosen.** The leaf keeps the full address. A validator signs only the id of what it has read, so a wrong resolution proves nothing. |
| The request stays encoded until a worker answers it | | **Chosen.** The socket thread only validates and copies it. |
| Prefixes for recipients | 3 | Rejected: one new recipient leaves the whole batch unresolved, and real traffic has one in most batches. The workload's sign-ups send no preflights, so only the benchmark would gain. |
| The leaf has only a prefix | | Unsound: anyone can open an account with a chosen prefix, whose state would pass for the victim's. |
| Nonces of 8 bytes | 4 | Rejected: a nonce also hides its leaf from the batch's other clients, and 64 bits can be searched. |
| A second tree of the nonces, of which validators get only the root, and salts from one seed | 8 | Not built. It is the largest remaining saving, but doubles each proof's path and its verification. |
| Gateway-chosen salts for deliveries, which need no freshness | 3 | Not built. It changes the proof's format. |

A miss costs one round trip. After four in a period of 4 s, a validator gets full addresses for the rest of it, so a client that causes misses only restores the former cost. The counts are separate from those of votes.

Replies stay: about 110 bytes for a batch, and hints only for refusals and reports. The other 49 MB/s are mostly votes, of about 180 bytes per transfer: 64 of signature, 64 of hints, and 33 of nonce and memo.

## Results

**Bytes.** `wallets` with 10 validators of which 3 are down, 2 gateways, a million accounts, 10,000 payments and 13,000 reads per second for 6 s, on 22 shared cores. Builds alternated, and every audit passed.
The first pair lacked the second change, which leaves the bytes as they are. CPU time and latency differed less than the runs did.

| bytes per payment | before | after |
| --- | --- | --- |
| One validator's network traffic | 303, 300, 296 | 240, 243, 236 |
| Sent by all gateways | 3,832, 3,821, 3,894 | 3,240, 3,253, 3,264 |

**CPU time.** The [replay](../experiments/validator-replay/README.md): one validator of 40 on 4 cores with IFMA, 200,000 payments/s, `--hints true --steal-percent 0`. The machine's other cores ran compilers. Variants alternated
in one build, and these are all runs. Loopback has no tunnel, so the figures omit most of the bytes' cost.

| build and options | no preflights, s | full addresses | prefixes |
| --- | --- | --- | --- |
| Prefixes alone; 4 million accounts, 6 s | | 18.72, 17.66 | 18.39, 17.39 |
| Both changes; 2 million accounts, 5 s; crates outside the validator less optimized | 12.99, 13.19, 12.52 | 14.95, 15.48, 15.95 | 14.59, 14.24, 14.61 |

Prefixes alone save 0.04 cores, and both changes 0.14, or 0.05 to 0.19 by pair. The run of 15.95 s shed side traffic. Preflights add **12% instead of 20%, which still misses the target of 10%.**
In the second build, both forms compute the root without keeping the tree. That was not measured alone.

## What remains

A profile before these changes, with preflights and 8 million accounts, in percent of the validator's samples:

| item | share | why it stays |
| --- | --: | --- |
| The kernel | 21 | The log's writes and syncs have 4. No other system call has over 1.5 on one thread. |
| The senders' signatures | About 20 | |
| Allocation and copies | 11 | Decryption has 1.5, and decoding had 1.5. Every other caller has under 0.3. |
| Lookups for reads and preflights | 5 | 130 ns each, over half of it in prefetches that wait for the memory or the page tables. |
| SHA-256 in batches | 4 | A preflight's leaf and node take four blocks. Leaves of one block would save under 0.5. |
| Decoding whole entries in `read_locked_slots` | 0.2 | Too small to measure. |

**Wrong guess.** Batched leaf hashing and row prefetching were expected to be missing. Both were in place, and the avoidable cost was the decoded batch: over 100 bytes per preflight and an allocation per list of recipients, written on one core,
read on a second and freed on a third.
