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

## Second round: the faults were not parallel

After a power loss at the peak, separate 4-core machines restarted in 6.3 to 21.5 s. The 32-core machine shows the same once it has
returned its free memory to its host, which takes a few seconds: the genesis then loads in 8.5 to 11.8 s instead of 2.6.

In a small C program, one thread faulted in 3 GB of huge pages in 8.5 s, and so did 4 and 16 threads. The guess was a lock in the host.
But the system time equaled the elapsed time, so the other threads were asleep. Each thread mapped a block between its faults, and the
kernel merges adjacent mappings, which waits for the faults in them. With all blocks mapped first, 4 threads took 2.7 and 3.5 s.

| change | gain |
| --- | --- |
| Map every block before the first fault | 5 to 6 s on fresh memory in the C program. |
| Build the index while the genesis is read, from hashes that the reading thread hands over | Not measured alone. Before, each of 4 threads scanned the whole table afterward, for 1.1 s in all. Together with the first, the genesis loaded in 4.6 to 4.8 s. |
| Snapshot rows hold an index delta and no optional field | A snapshot of `large-state` fell from 230 to 248 MB to 165 to 184 MB. They come from separate runs. |

Old and new alternate on 4 cores, with 40 million accounts, the data directory evicted from the page cache, and the genesis in it. Each
build restarts from its own run of `large-state`: a snapshot of 248 or 184 MB, and 741 or 746 MB of log. The times are in seconds.

| memory | build | until it listens | genesis | snapshot | log |
| --- | --- | --- | --- | --- | --- |
| returned to the host | old | 15.2, 13.6, 12.6 | 8.5 to 11.6 | 1.7 to 2.2 | 1.8 to 2.5 |
| | new | 7.0, 6.3, 7.3 | 3.8 to 4.2 | 0.9 to 1.1 | 1.7 to 2.0 |
| just used | old | 8.2, 8.7, 8.9 | 3.9 to 4.4 | 2.2 to 2.3 | 1.9 to 2.5 |
| | new | 5.9, 6.5, 5.5 | 2.6 to 3.0 | 1.1 to 1.2 | 1.8 to 2.4 |

The worst run of the new build, outside this series and on a loaded machine, took 9.2 s.

## Open

- The snapshot and the log load on one thread, while three cores idle.
- This machine's disk is fast. At 200 MB/s, reading those 930 MB takes 4.7 s beside the genesis. Once every account is used, a snapshot
  of 520 MB and up to 1 GB of log would take 7.6 s. A shorter snapshot interval would write the snapshot almost continuously.

## 500 million accounts

A validator with a genesis of 500 million accounts took 57 s to start on 10 cores of a busy machine, in 40.2 GB, before any snapshot or log. Its loading thread was the limit, and the
eight that fault in memory were not:

| work of that thread | seconds | change |
| --- | --: | --- |
| Waking the index's seven builders for every 4,096 accounts | 19 | Runs of 65,536 |
| SHA-256 of the genesis | 12 | None |
| Writing the rows | 9 | None |
| Hashing the addresses | 6 | A thread of its own |
| Copying the list of blocks, which the builders share, for each new block | 5 | 128 blocks are mapped at once |

A snapshot is now also read and checksummed beside its decoding, and eight threads sum its balances. `restart_cost` with 100 million opened accounts, 67 million payments in the snapshot and 10 million in the
log, on tmpfs and the same cores:

| build | seconds |
| --- | --- |
| Before | 15.4, 14.3, 14.4, and 18.4 in an earlier run |
| Longer runs, mapping and sums, in that earlier run | 13.8, 13.6 |
| Also the two threads | 11.6, 10.2, 10.7 |

With 250 million accounts, 190 million payments in the snapshot and 25 million in the log, the builds alternated on one state. It was on tmpfs, and each had 8 cores of a quiet machine without IFMA.
A state of 500 million would take about half an hour to create, and was not measured.

| build | seconds | peak GB |
| --- | --- | --- |
| Before, `2b846af` | 31.7, 31.2, 31.0 | 20.5 |
| After, `fe4bfc1` | 22.8, 23.7, 24.8 | 20.9 to 21.0 |

The queues between the threads take 340 to 460 MB during the start. The snapshot's rows and the log's replay remain on one thread.

**Not built: incremental checkpoints.** A checkpoint's root covers the rows in address order, in chunks of equal length, so one new account changes every later chunk. A cost that follows the changed accounts
needs a tree whose shape follows the addresses, which changes what validators sign, their files and every proof.
