# Signature verification

## Problem

Every voter verifies every transfer's Ed25519 signature. At 200,000 transfers/s and about 30 voters, one microsecond per
signature is 6 cores. The fastest library (`commonware-cryptography-curve25519`, AVX-512 IFMA) needs 3.7 µs per signature
at batch 1024 and `ed25519-zebra` (AVX2) 15 µs, against a budget of 3 µs for all of a validator's work.

## Decision

Our own verifier, `crates/ed25519-simd`, where the CPU has AVX-512 IFMA or AVX2, and `ed25519-zebra` elsewhere.
Validity is ZIP 215 on all three, so they accept the same signatures. Signing stays with AWS-LC; the kernel sees public data only.

- **Field** (IFMA): eight values in five 51-bit limbs. Products stay unreduced through additions and subtractions, so a point
  addition has one carry pass per multiplication.
- **Lanes are pieces of the scalar**, not points. A 128-bit half is eight 16-bit pieces, one per lane. An addition
  broadcasts one point into eight buckets that cannot conflict, so there is no sorting and no idle lane.
- **Method by term count**: Straus below 64, Pippenger with windows of 6, 5 and 5 bits below 384, then 8 and 8 bits.
- **Randomizers** have 127 bits, not 128, so that one is a non-negative `i128`. The curve's own security is about 126 bits.
- **Forgeries**: a failed batch is retried in groups of 128, and a failed group is verified individually, eight signatures
  per pass. Once groups mostly fail, they are no longer tried, which bounds the cost at any forgery rate.
- **Validator keys** have tables of 1 to 8 times `A` and `2^128 A`: 2.5 KiB per key, built on first use.

## Results

`cargo run --release -p quorumpay-crypto --example throughput`, one thread, distinct keys, from encoded bytes. Best and
(worst) of 7 runs on a **heavily loaded** 32-vCPU Zen 5 (load average above 100). All backends slow down by a similar factor
under that load, so plan a saturated machine with the worse figure.

| µs per signature | 1 | 32 | 64 | 128 | 256 | 512 | 1024 | 2048 |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| `avx512-ifma` | 23 (34) | 2.9 (4.7) | 2.3 (3.8) | 1.9 (3.2) | 1.7 (2.9) | 1.5 (2.6) | 1.35 (2.3) | 1.3 (2.2) |
| `avx2` | 44 (64) | 14 (27) | 12 (22) | 10 (19) | 8.9 (17) | 8.0 (15) | 7.3 (14) | 6.5 (13) |
| `portable` | 41 (60) | 22 (34) | 23 (34) | 19 (29) | 18 (28) | 17 (28) | 17 (26) | 16 (26) |

| µs | one prepared signature | certificate (27 of 40) | each of 4 certificates | per signature, 1 of 1024 forged | 16 of 1024 forged |
| --- | --: | --: | --: | --: | --: |
| `avx512-ifma` | 16 (23) | 60 (98) | 32 (55) | 3.9 (6.6) | 6.8 (11) |
| `avx2` | 41 (63) | 294 (586) | 166 (329) | 19 (39) | 36 (74) |
| `portable` | 41 (64) | 547 (877) | 359 (569) | 44 (65) | 62 (98) |

At a load average of 20, the best run of the IFMA kernel took 1.25 µs at batch 1024, 1.54 µs at 256 and 56 µs per certificate.
Alternating with Commonware's IFMA verifier (`experiments/signature-libraries`, loaded machine, medians), it took 2.9 against
6.0 µs at batch 32, 1.67 against 5.0 at 256, and 1.42 against 3.7 at 1024.

No quiet machine with IFMA was available. On a **quiet** 32-vCPU Zen 3, which has none, median and (range) of 3 runs:

| µs | batch 32 | batch 256 | batch 1024 | certificate |
| --- | --: | --: | --: | --: |
| `avx2` | 17.4 (17.3-17.7) | 10.8 (10.7-11.7) | 9.0 (8.7-12.8) | 401 (376-406) |
| `portable` | 26.7 (25.7-26.8) | 21.8 (20.9-22.1) | 19.9 (19.9-20.6) | 648 (637-648) |
| Commonware, which has no AVX2 path | 43 (40-63) | 27 (27-28) | 24 (24-24) | |
| `avx2`, median of 32 simultaneous processes | | 19.7 (19.6-19.9) | 15.7 (15.5-15.7) | |

The last row is 1.8 times the first, which suggests that two vCPUs share one core's vector units. That machine verifies
2.0 million signatures per second in total.

## Roofline of the IFMA kernel at batch 1024

Zen 5 retires one 512-bit multiply instruction per 0.166 ns. Including its carry pass, a field multiplication has 56 and a
squaring 36. The limit below is that count alone (for SHA-512, 2,000 vector instructions at 4 per cycle). The measured
column is the `perf` profile of a loaded machine, scaled to 1.25 µs.

| stage | work | limit, µs | measured, µs | cause of the gap |
| --- | --- | --: | --: | --- |
| decompress `A` and `R` | 2 x (253 squarings + 18 multiplications) / 8 lanes | 0.42 | 0.46 | the other 35 instructions of a squaring compete for the same pipes |
| bucket additions | 6 x 7 multiplications | 0.39 | 0.58 | 1,100 instructions each, 392 of them multiplies; transposes, spills and buckets in L2 |
| bucket sums | 4 x 128 x 17 multiplications per batch | 0.08 | 0.10 | a serial chain; clearing 162 KiB per pass |
| SHA-512 | one block / 8 lanes | 0.02 | 0.04 | bound by the latency of a round |
| scalars, randomizers | 5 Montgomery reductions / 8 lanes | 0.01 | 0.03 | moving results out of lanes; ChaCha |
| final 240 doublings | per batch | 0.00 | 0.01 | serial |
| copies | | 0 | 0.03 | |
| **total** | | **0.92** | **1.25** | |

The first estimate of the limit, 1.7 µs, was too high: it charged 0.29 µs for scalar arithmetic, which vectorizes, and took
an untuned 98 ns addition as the floor.

A certificate is about 375 additions of 82 ns (31 µs), 7 µs of decompression, 4 µs of final doublings and 13 µs of tables,
hashing and copies. **It misses its 50 µs target.** Affine key tables would save an estimated 2 µs. Tables of 128 multiples
would save an estimated 9 µs but take 31 KiB per key in each of 130 processes. Sharing a call is the larger gain.

## Each change alone

Minimum over 20 to 25 alternating runs **on a loaded machine**; differences under 2% are noise. Each row is against the
build before it. Batch columns are µs per signature; the others are µs per call.

| change | batch 256 | batch 1024 | other | kept |
| --- | --- | --- | --- | --- |
| first kernel (Pippenger only) | 1.79 | 1.48 | one signature 32, certificate 64 | |
| align the stack frame, since LLVM spills unaligned | 1.79 to 1.81 | 1.48 to 1.46 | | no |
| recode eight scalars before their gathers | 1.81 to 1.72 | 1.46 to 1.37 | | yes |
| prefetch the next buckets | 1.72 to 1.71 | 1.37 to 1.37 | | no |
| `vpunpck` instead of `vpermt2q` in transposes | 1.71 to 1.70 | 1.37 to 1.36 | | no |
| 2, 3, 6 or 8 square-root chains instead of 4 | 1.68, 1.67, 1.68, 1.70 | 1.35, 1.34, 1.35, 1.38 | 3 chains cost a certificate 1.5 more | no |
| multiply by 19 with shifts instead of `vpmullq` | 1.70 to 1.86 | 1.36 to 1.52 | | no |
| bucket sums share one conversion per step | 1.68 to 1.59 | 1.32 to 1.30 | | yes |
| final doublings with one coordinate per lane | 1.59 to 1.60 | 1.30 to 1.30 | one signature 33.3 to 29.8, certificate 60.0 to 58.6 | yes |
| Straus tables for few terms, validator keys and `B` | 1.60 to 1.62 | 1.30 to 1.32 | one signature 29.8 to 22.4, one prepared 20.6 to 15.7, certificate 58.6 to 59.8, forged batch 8.7 to 6.2 per signature | yes |
| inline the projective addition | 1.57 to 1.56 | 1.27 to 1.23 | forged batch 6.0 to 6.4 | no |

Thresholds, by forcing each method: with 48, 64 and 80 prepared signatures Straus takes 80, 94 and 108 µs against 82, 93
and 104 µs for buckets; with 320 and 400, narrow windows take 256 and 307 µs against 259 and 304 µs for wide ones.

Retrying groups of 128 lowers the cost with one forgery in 1,024 from 4.4 to 2.9 times that of a valid batch, and raises it
with 16 forgeries from 4.4 to 5.0 times.

Wrong guesses: misaligned spills and L2 latency looked like the cause of the slow bucket addition, but it was the latency
of extracting bucket indices. Shifts were meant to unload the multiply pipes, and lost 11%. Straus tables were meant to
take 10 µs off a certificate and took nothing: they replace bucket sums with as many additions. They stay for the other gains.

Considered and not built: sorting digits by bucket (saves the scatter, adds a sort of about the same estimated cost);
full bisection after a failed batch (cheaper for one forgery, dearer at 1 to 3%, and the attacker chooses the rate); radix
`2^52` (fewer masks, but no room in 64 bits for unreduced sums, and no fewer multiplies).

## AVX2

The plan was to leave CPUs without IFMA to the library. Then a quiet 32-core EPYC benchmark machine turned out to be one: 21 µs
per signature and 650 µs per certificate. The algorithms only need eight lanes of field arithmetic, so they are compiled a
second time over ten 32-bit limbs. One register holds a limb of all eight values, which keeps additions, table lookups and
gathers at full width; only multiplication splits into even and odd lanes. The IFMA timings did not change.

| change (loaded Zen 5, minimum of 30 runs) | batch 1024 | certificate | kept |
| --- | --: | --: | --- |
| first version, multiplication unrolled by column | 9.4 | 399 | |
| scale by 19 with `vpmulld`, because LLVM turned `vpmuludq` into 64-bit multiplications | 9.1 | 389 | yes |
| a loop over rows that does not spill, and two carry chains (measured together) | 9.0 | 396 | yes |
| select lanes with `vpshufd` inside each half, which removed a hidden `memcpy` call and the copies | 7.2 | 300 | yes |
| inline the halves of the multiplication | 7.5 | 319 | no |

At 4 vector instructions per cycle the multiplications and squarings alone need about 4.7 µs (an estimate from instruction
counts). The rest is carries, operands copied through memory, and dependency stalls. The window thresholds are the IFMA
kernel's. Up to three signatures go to the library (one takes 43 µs there and 94 µs in the kernel). Generics could not replace
the second compilation, because `#[target_feature]` cannot depend on a type parameter. AVX-512 without IFMA uses this kernel.

[Double-precision multiplication](avx2-multiplication.md) has since replaced the ten limbs.

## Coordinate hints and a key cache

A prototype, since removed, timed the decoding stage alone.

| loaded machine, median ns per point | |
| --- | --: |
| square root | 281 |
| check a supplied x | 10 |
| hash map of 10,000, 1 million or 10 million keys, all hits, no prefetch | 22, 131, 196 |

A cache helps only `A`, costs 64 bytes or more per account, and loses most of its gain to cache misses once there are
millions of accounts. It was not built.

Hints were rejected at first, because they pay only where 64 bytes cost less than 0.5 µs, which holds on loopback (0.3 ns
per byte) but hardly between the test machines (4 to 10 ns per byte at each end). Then the validators' signature checks
turned out to be 40% of all CPU time at the peak, so hints are in the product, behind the gateway's `coordinate_hints`.
They were on by default until [they proved to cost more than they save](separate-machines.md#a-trace-of-each-batch) between machines.

- **One routine uses and produces them.** It checks `v x^2 = u` for each group of eight points. A group with a missing or
  wrong hint takes its square roots as before, and overwrites its hints. The gateway starts with none and passes on the
  result. In a job that mixes hinted and plain batches, only the groups at the boundaries lose their hints.
- **Validity cannot depend on a hint.** The equation fixes `x` up to its sign, and the code that follows a square root also
  takes a hint's sign from the encoding. So a negated hint or `x = 0` is no special case, and nothing is verified twice.
- **Admission does not charge for hints**, which would have cut each budget by about 30% in transfers.
- The search for invalid signatures takes no hints. The library neither uses nor produces them, and it also verifies up to
  three signatures on AVX2, so an idle gateway without IFMA sends none.

The kernel alone, from the `throughput` example. Best and (median, worst) of 7 runs on a **heavily loaded** Zen 5 (load
average above 130), where differences under 10% are noise. All rows are from the build with hints.

| µs per signature | IFMA, 32 | IFMA, 256 | IFMA, 1024 | AVX2, 256 | AVX2, 1024 |
| --- | --: | --: | --: | --: | --: |
| no hints | 3.31 (3.98, 5.35) | 1.95 (2.10, 3.11) | 1.49 (1.70, 2.08) | 9.5 (12.5, 19.4) | 7.8 (10.1, 15.4) |
| producing hints | 3.20 (3.77, 4.36) | 1.89 (2.14, 2.57) | 1.54 (1.78, 2.11) | 9.9 (12.2, 19.9) | 8.0 (9.4, 15.7) |
| wrong hints | 3.68 (3.78, 4.40) | 1.93 (2.17, 2.58) | 1.70 (1.80, 2.10) | 9.8 (12.3, 20.3) | 8.1 (10.3, 16.3) |
| correct hints | 2.74 (2.96, 3.43) | 1.32 (1.48, 1.78) | 1.04 (1.10, 1.51) | 6.4 (9.4, 13.4) | 4.8 (6.9, 9.9) |

## Correctness

- Each layer is compared with an independent implementation: field and scalar arithmetic with big integers at the limb
  bounds, SHA-512 with `sha2`, decoding and multi-scalar multiplication with `curve25519-dalek`.
- Batched, individual and prepared verification on every backend are compared with `ed25519-consensus`: the 196
  small-order cases, mixed order, non-canonical encodings, `s + L`, all 1,024 bit flips, errors that cancel, and sizes
  around every threshold. The mutation fuzzer (`QUORUMPAY_FUZZ_SEEDS`) found no disagreement in 10,000 seeds before
  the AVX2 kernel existed, and in 3,000 with it.
- Each of those cases also runs with correct, negated, non-canonical, wrong, missing and mixed coordinate hints, which
  were added after those fuzzing runs.
- Five bugs were injected: cofactor 4, constant randomizers, two missing `s < L` checks, and a decoder that accepts
  everything. The last one survived, because an invalid point also fails the equation, so it got its own test.
- The kernel has had no external audit, and has not been timed on Intel CPUs.
