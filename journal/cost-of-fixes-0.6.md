# What the fixes of release 0.6.0 cost an ordinary payment

The fixes of losses changed the wallet's state machine, the gateway's admission and the decoding of votes. Each entry in [bugs/](bugs) has its own cost, mostly from a busy machine and the development profile.
This is their sum on an idle one: `workloads/wallets.toml` with 10 validators of which 3 were down, 4 million accounts, and 32 cores of an AMD EPYC without IFMA. The release builds alternated, three runs each.

| measure | `9e626358`, release 0.5.0 | `1a124be6` |
| --- | --: | --: |
| Transfers/s | 67,344, 67,362, 67,370 | 67,323, 67,331, 67,370 |
| A wallet's payment, p50 in ms | 37.5, 36.4, 36.5 | 35.5, 34.0, 35.2 |
| Its p99 | 59.8, 56.5, 57.5 | 52.9, 50.4, 52.8 |
| From a signed transfer, p99 | 33.7, 31.9, 32.1 | 29.1, 28.0, 29.0 |
| A validator's CPU time per transfer, µs | 10.2, 10.0, 10.0 | 10.7, 10.2, 10.6 |
| The gateways' | 48.2, 47.8, 47.3 | 50.2, 48.0, 49.7 |

Every run passed its audit, and left nothing unfinished. By the medians, the p99 fell by 8%, and the CPU time rose by 6% in validators and 4% in gateways. Neither change was traced to a commit.
The load is a third of the peak, so this says nothing about capacity. The wallet service's peak rate, with its additional sync, was not measured.

## After the speed changes and the later fixes

The same workload and kind of machine. The first pair of runs waited 19.5 s and 3.6 s for the host's CPUs, and the others under 1 s.

| measure | `9e626358` | `543d9396` |
| --- | --: | --: |
| Transfers/s | 67,264, 67,313, 67,329 | 67,332, 67,298, 67,302 |
| A wallet's payment, p50 in ms | 40.7, 39.9, 34.8 | 46.2, 42.5, 41.5 |
| Its p99 | 63.8, 63.4, 54.9 | 69.3, 63.3, 62.8 |
| From a signed transfer, p99 | 35.8, 35.8, 31.0 | 37.4, 33.7, 33.4 |
| A validator's CPU time per transfer, µs | 10.8, 10.6, 10.2 | 9.5, 8.7, 8.5 |
| The gateways' | 51.5, 50.3, 45.8 | 47.9, 44.5, 43.9 |
| A validator's disk writes per transfer, bytes | 133, 136, 138 | 186, 185, 188 |

Every run passed its audit, and left nothing unfinished. The validators' CPU time fell by 18%, the median payment takes 6% longer, and the p99 has not changed.
The additional writes were not traced. The log space that a validator now reserves for its next snapshot is a likely cause, which a run of 20 s would overstate.
