# Signing direct votes in groups: built and removed

## Problem

An equivocator sends batches of one, and each needs a signature of its own. In the [replay](../experiments/validator-replay/README.md) (one validator of 40,
4 cores, 16 million accounts, 5,000 equivocations/s), the public worker spent 21 µs on each vote, of which AWS-LC's signature took 13.
We had expected verification to dominate, but a job already verifies its batches together, and proofs too. Replays and overdrafts fail the precheck, and are never verified.

## Options

| option | verdict |
| --- | --- |
| One signature for a tree of votes | Every client would need another certificate format. |
| A library with a shared inversion | The scalar multiplication is over three quarters of the time. |
| The eight-lane kernel | Built in `18086331`, with IFMA only, and removed. It already signed for the load generator. |

## The validator's key in our own code

This was the cost of the kernel. The signatures are those of RFC 8032, and a test compares 5,000 with AWS-LC's.

- The IFMA build looks up a table by a permutation of registers. Only the last reduction modulo the group order had a loop that depended on the nonce, and it now uses masks.
- The AVX2 build indexes memory by secret digits, so it never gets this key.
- We single-stepped a group of 11 with `ptrace`, for 12 keys and random digests. All had the same 219,816 instruction addresses. The disassembly of the IFMA
  functions has no gather, and no move of a mask or of a vector's lane to a general register. This covers one compiler, and CI does not repeat it.
- Nonces, scalars and projective commitments on the heap are erased. Copies on the stack are not.

## Figures

| digests in a group | 1 to 8 | 16 | 64 | 256 |
| --- | --: | --: | --: | --: |
| µs per group, on one idle core | 22 | 38 | 132 | 496 |

So AWS-LC signs groups of one and two. In the replay, the public worker's samples fell from 2,715, 2,495 and 2,379 to 1,329, 1,197 and 1,252: from 21 to 10 µs per vote.

## Why it was removed

That is 0.055 cores of about 1.7, and only during an attack. The replay's total showed no gain: 16.6 and 17.2 s [with it](reads-on-workers.md#figures), against 17.2 and 16.8.
Such votes are side traffic, which has [a budget](side-traffic-budget.md) while payments queue. In exchange, the key that secures all accounts entered unaudited code, whose constant
time depends on the compiler and which CI does not check. So AWS-LC signs every vote again, and the kernel sees no validator's key.
