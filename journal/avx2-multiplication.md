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
