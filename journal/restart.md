# Restart with 40 million accounts

## Problem

A restart took 13 to 24 s on 4-core virtual machines, against a target of 10 s. One thread did everything,
and there the first touch of a page costs about 3 s per GB, for a table and an index of 3.1 GB.

## Changes

| change | reason |
| --- | --- |
| Up to 8 threads fault in the table's blocks ahead of the thread that reads and hashes the genesis. | The faults were the largest part. |
| Each thread fills its own shards of the index. | Each scans and hashes all accounts, which needs no scratch array of 160 MB. |
| Addresses are hashed as two integers. | Hashing a byte array is a call, and with the repeated scans it took 14 to 22% of the CPU time. |
| A thread reads the snapshot and the log into the page cache meanwhile. | The log is written with `O_DIRECT`, so it is never cached. |
| Replay holds 256 lock entries back, and drops one whose bytes equal those of a later record. | Such locks are neither decoded nor hashed. The others are filtered by sequence first. |
| Snapshot rows are loaded in prefetched groups. | Rows that were saved ahead of the scan are in random order. |

A table below 4 million accounts starts no thread, so the simulator stays deterministic.

## Figures

The changes were not measured one by one.

| machine | log | before | after |
| --- | --- | --- | --- |
| quiet 32-core AMD EPYC, beside `large-state` at full load, one run | 308 MB | | 5.0 s, of which 0.95 s replay |
| 4 cores of an overloaded machine, alternating, without the inline hash | 792 MB | 11.5, 10.6, 13.0 s | 7.8, 11.3, 16.1 s |

The second row shows only that the load decided: the threads had no idle cores, and the CPU time did not fall
(10.3 to 12.5 s before, 11.6 to 17.5 s after). That profile led to the inline hash. Neither row includes a snapshot.
Four validators that start at once on fresh memory take 9.6 to 10.0 s on the quiet machine.
