# Hashing

## Problem

Every validator hashes each transfer's output leaf, its id and its share of the Merkle nodes: several independent SHA-256
messages of 41 to 110 bytes. The SHA extensions hash one block at a time, at 36 to 50 ns each.

## Decision

`HashBatch` pads each message into a queue for its block count (one or two) and hashes a full queue in sixteen AVX-512
lanes. Longer messages, queues of fewer than ten, and CPUs without AVX-512 IFMA use `sha2`. A batch of fewer than six
has no queues.

| option | outcome |
| --- | --- |
| `sha2` with the SHA extensions | the fallback |
| `commonware-cryptography` `hash_many` | as fast or faster (below), but about 130 dependencies, and it needs each message as one slice; kept in `experiments/signature-libraries` |
| `tape-sha256`, portable build | 440 ns per Merkle leaf, against 192 for `sha2` and 77 for Commonware |
| BLAKE3 per node | 325 ns per Merkle leaf, and not on every client platform |
| our own, about 100 lines of intrinsics | chosen |

## Results

`cargo run --release -p quorumpay-crypto --example throughput`. Best and (worst) of 7 runs on a **heavily loaded** Zen 5, in ns
per message, including padding and allocation.

| backend, message length | count 1 | 4 | 8 | 16 | 1024 |
| --- | --: | --: | --: | --: | --: |
| `avx512-ifma`, 41 bytes | 93 (123) | 83 (107) | 59 (88) | 32 (48) | 26 (39) |
| `avx512-ifma`, 65 bytes | 146 (186) | 136 (165) | 105 (155) | 57 (82) | 51 (71) |
| `portable`, 41 bytes | 88 (124) | 80 (107) | 48 (75) | 40 (66) | 36 (58) |
| `portable`, 65 bytes | 139 (187) | 133 (167) | 87 (125) | 80 (114) | 74 (106) |

Alternating with Commonware at count 1024 (loaded machine), ours took 26 against 23 ns for 41 bytes, and 50 against 39 ns for
65 bytes. On a quiet EPYC without AVX-512 IFMA ours took 38 and 77 ns, against 61 and 104 ns.

The `avx2` backend interleaves two messages with the SHA extensions. That was first rejected, at an estimated 1% of a signature. But with preflights a payment has 13 blocks,
and on separate machines without IFMA they took 6% of a validator's CPU time. For messages of two blocks, a block takes 20, 20, 22, 30 and 32 ns against 52, 60, 61, 57 and 53
with `sha2`, in alternating runs on a saturated Zen 4. The gain of a whole validator was not measured.

## Roofline

Sixteen blocks are about 1,550 vector instructions: 8 ns per block at 4 per cycle. One round depends on the last through
about 9 cycles, because Zen 5's simple vector instructions have a latency of 2, which raises the limit to 12 ns. The rest is
the rounds running slower than that chain (about 16 ns), the transposes, padding and stores. Interleaving two sets of sixteen
lanes might save up to 6 ns per block; it was not tried.

## Each change alone

Minimum of 5 runs **on a loaded machine**, ns per one-block message.

| change | count 1 | count 16 | count 1024 | kept |
| --- | --: | --: | --: | --- |
| first version, with 3 KiB of queues inside the struct | 173 | 30 | 22 | |
| last 16 rounds outside the loop, to remove a branch | 174 | 30 | 22 | no |
| queues on the heap, and none for a small batch | 86 | 35 | 24 | yes |
| queues without 64-byte alignment, which made the allocation slow | 89 | 28 | 23 | yes |
| fix the order of a round's additions with compiler barriers (in a run where the row above had 90, 30, 25) | 90 | 30 | 26 | no |

The table under Results was taken with the lanes in use from six messages. They lose at 8 and win at 16, so the threshold
became ten, by interpolation.

The wrong guess was that inline queues would suit small batches because they avoid an allocation. Zeroing and moving them
cost more than the hash.
