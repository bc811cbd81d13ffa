# One hint for two coordinates

## Problem

Coordinate hints were 14 of a validator's 63 MB/s in `cluster-wallets`. On separate machines, one run without them cut its kernel from 1.03 to 0.94 cores, and raised its user time from 1.34 to 1.45.
On AVX2 they save about 2 µs per signature, so they cannot simply go.

## Options

Only the last was built.

| option | bytes | verdict |
| --- | --: | --- |
| Both x-coordinates | 64 | As it was. |
| Hints only for the slowest validators | 64 for some | Raises the median validator's CPU time. |
| Each coordinate as a fraction, of which only the denominator is sent | 32 | A half-GCD for each point at the gateway, and an integer square root at each validator. |
| **The sum of both coordinates** | 32 | Chosen. The curve equation gives both squares, their difference divided by the sum is the coordinates' difference, and all divisions of a job share one inversion. |

The recovered coordinates are only claims, and pass the same check as before. So validity still cannot depend on a hint. A sum of zero would spoil the shared inversion, and is replaced first.

The message keeps its list of 64-byte items, now with two hints each. A list of another length is ignored, which is what the hints of a gateway of 0.5.0 are. Validators therefore upgrade first, and check
signatures without hints until the gateways follow. An upgrade of 4 validators and 2 gateways in that order, under 2,000 wallet payments per second with hints for all, finished every payment and passed its audit.

## Gain of this change alone

By the encoding, a hinted payment takes 148 bytes instead of 180. At the peak's 222,000 requested transfers per second, that is **7 MB/s for each validator, and 32 of a gateway's 318.**

The kernel's `throughput` example, with correct hints in batches of 1,024, in µs per signature. Builds alternated on one core of a machine with a load average near 100, and these are all runs.

| | 64 bytes | 32 bytes |
| --- | --- | --- |
| IFMA | 1.34, 1.51, 1.49, 1.56, 1.61, 1.39, 1.50, 1.41 | 1.44, 1.49, 1.57, 1.60, 1.72, 1.61, 1.38, 1.44 |
| AVX2 | 2.70, 2.99, 3.73, 3.85, 3.42, 3.86, 3.11, 4.26 | 3.88, 4.01, 3.19, 3.60, 3.24, 3.47, 3.94, 3.97 |

The means rise by 0.06 and 0.17 µs, which is less than the runs differ. The recovery takes about 15 multiplications, where two square roots take 530.
