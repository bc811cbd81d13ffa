# Field multiplication with AVX2

## Problem

Without IFMA, signatures are about two thirds of a validator's CPU time. With 40 validators on such a machine, `retail` left 3 to 16% of it idle, and had a p99 of 300 to 1,000 ms.
[The first AVX2 kernel](signature-verification.md#avx2) multiplied ten limbs of 25.5 bits: 100 multiplications and 100 additions for four lanes, and then a carry chain.

## Options

The counts are vector instructions for one point addition of four lanes, on paper.

| option | instructions | outcome |
| --- | --: | --- |
| Ten limbs, `vpmuludq` | 2,350 | Replaced |
| Five doubles of 51 bits, with sums and carries as doubles too | 1,200 | Not built. It needs signed limbs and a field type of its own, and Intel cores have only two floating-point pipes |
| Six doubles of 42.5 bits, which need no carry after a sum | 1,300 | Not built, for the same reasons |
| **Five 51-bit integers, which two fused multiply-adds split into exact halves** | 1,400 | Kept. The limbs are those of the IFMA kernel, so the two now share all field code but the multiplication |
| Scalars of half the length, by a lattice reduction for each signature | A third fewer additions | Not built. The randomizers would depend on the challenges, which needs a new soundness argument |

`avx2/multiply.rs` shows why the split is exact. The kernel now also needs FMA. A CPU without it uses the libraries.

## Measurements

One thread of a Zen 5 with `QUORUMPAY_CPU=avx2`, beside compilers on the other cores. Each cell is the minimum of six alternating runs, of 30 to 500 calls each.

| µs | per signature of 1,024 | with hints | with hints, of 256 | certificate of 27 votes |
| --- | --: | --: | --: | --: |
| Ten limbs | 6.41 | 3.83 | 5.02 | 266 |
| **Doubles, one call for four lanes** | 4.45 | 2.55 | 3.56 | 197 |
| Doubles, inlined | 5.51 | 3.66 | 5.08 | 333 |

The multiplication has 140 arithmetic instructions, and takes about 60% of a verification with hints. Most of the rest is the operands' way through the stack, because
no vector register survives a call.

## What failed

The first version gained nothing with hints: 4.1 to 4.5 µs against 3.9 to 4.1. LLVM reassociated the integer additions, computed all 50 halves first, and spilled them.
An empty `asm!` block after each addition keeps the order. It had also ignored `#[inline(never)]`, which binds only a caller with the same target features, and the inlined
point addition has 5,000 instructions.

## On real processes

With this kernel and [grouped certificates](state-thread.md#less-work-on-the-two-threads), on an idle machine without IFMA, `retail` with 40 validators had a p99 of 72, 77 and 66 ms. The earlier commit
had 295, 536 and 1,025, on another day. A validator's cost at the peak fell from 9.9-10.4 to 6.5-7.0 µs. [The figures](figures-0.4.md#this-release-against-release-04) has the runs.

**Wrong guess.** The new threads, the 4 ms between jobs and the pipelined commits were the suspects for that tail. None of them changed, so the machine was probably just saturated: it is now 19% idle,
and a validator's cost in `retail` hardly fell, because the gateways spend the gain on shorter batch intervals.

The raw `wallets` workload had also shown a p99 of 70 ms against an earlier 23 to 32, in runs that did not alternate. Alternating with release 0.4.0, that did not reproduce: 34 and 37 ms against 36 and 54
with the old kernel and four validators, and 32, 32 and 103 against 34, 23 and 25 with the new one and ten. The median is 3.5 ms higher there, as the interval between jobs predicts, for 41% less CPU time.
