# The write-ahead log

## Problem

A vote may leave only after its lock is durable, so every payment waits for a commit at 27 validators. The log must also
tell a torn tail (harmless) from lost commits (the validator has forgotten votes), and must run on a simulated disk in
one thread. In a local cluster 40 logs share one device.

## Method

`experiments/log-libraries` runs one log per thread with 64 KiB commits at a fixed rate, and truncates after every
8 MiB. 32 virtual AMD EPYC cores, one virtual disk (ext4, write-back cache, no FUA), otherwise idle. Three runs, each
through all candidates in turn; cells are the median, with the range in parentheses. Each candidate is measured for only
1 to 3 s, so the tails are noisy. The variants change one decision each, so each row is that decision's gain alone.

40 writers at 150 commits/s each:

| candidate | p50 ms | p99 ms | CPU µs per commit | device bytes per payload byte |
| --- | --: | --: | --: | --: |
| **product** | 1.43 (1.01-1.46) | 3.10 (2.41-4.35) | 221 (190-222) | 1.25 |
| buffered instead of `O_DIRECT` | 1.61 (1.57-3.43) | 4.76 (3.54-13.7) | 262 (248-266) | 1.24 |
| `O_DSYNC` instead of `fdatasync` | 1.41 (1.13-1.87) | 4.91 (2.63-29.0) | 228 (198-262) | 1.25 |
| zero-filled instead of recycled segments | 4.01 (2.18-4.29) | 37.8 (36.0-44.8) | 247 (209-261) | 2.21 |
| growing instead of prepared segments | 2.23 (1.96-3.63) | 43.8 (38.0-50.5) | 250 (245-311) | 1.27 |
| no watermark (one sync, like the libraries) | 0.56 (0.40-0.60) | 1.47 (1.14-1.78) | 159 (134-166) | 1.13 |
| okaywal 0.3.1 | 0.56 (0.49-0.69) | 1.24 (1.05-1.62) | 159 (147-175) | 1.12 |
| raft-engine 0.4.2 | 0.94 (0.80-1.16) | 12.5 (9.45-13.0) | 212 (203-220) | 2.12 |
| fjall 3.1.14 | 1.05 (1.03-1.20) | 3.16 (2.70-5.30) | 317 (301-522) | 1.16 |
| redb 5.0.1 (reached only 4,017 of 6,000 commits/s) | 8.97 (6.75-9.03) | 27.4 (26.5-29.0) | 806 (603-824) | 2.47 |

| candidate | 40 writers, 16,000/s offered: commits/s | 1 writer: p50 ms | p99 ms | CPU µs |
| --- | --: | --: | --: | --: |
| **product** | 11,179 (11,135-11,920) | 0.30 | 0.65 | 122 |
| buffered | 10,723 (9,204-12,427) | 0.33 | 0.80 | 148 |
| `O_DSYNC` | 12,162 (11,744-12,703) | | | |
| no watermark | 15,822 (15,818-15,828) | 0.21 | 0.46 | 104 |
| okaywal | 15,888 (14,109-15,889) | 0.26 | 0.42 | 133 |
| raft-engine | 11,783 (11,555-12,250) | 0.25 | 0.52 | 122 |

## Own log or a library

Our log is not faster than the best library: with one sync it ties with okaywal, whose p99 is slightly lower. The
decision rests on what they lack. okaywal calls `std::fs` directly and starts a thread, so a simulator cannot run it,
and its README warns that it is early in development. raft-engine has a file system trait, but here it wrote twice the
bytes and had eight times the p99; we did not investigate why, and its purge settings may be to blame. fjall and redb
are key-value stores, whose indexes a log does not need, at 2 and 5 times the CPU. With any of them the watermark, the
chained checksum and the verdict would still be ours to write.

## Decisions

- **Recycle segments.** This is the largest gain: p99 falls from about 40 ms to 3 ms, and the device bytes by 43% against
  zero-filling. Both losing variants also delete their old segments, and we did not separate that cost from allocation.
- **`O_DIRECT`.** It saves 16% of the CPU per commit with 40 writers and 18% with one. The latency ranges overlap. It
  also keeps the log, which is never read in normal operation, out of the page cache.
- **No `O_DSYNC`.** It ties below saturation and is 9% ahead at saturation, within the ranges. This device has no FUA, so
  it saves only a system call. Measure it again on a device with FUA, where it can avoid the cache flush.
- **Keep the watermark's own sync**, although it is the largest remaining cost: 0.09 ms with one writer, 0.9 ms with 40,
  and at least 29% of a shared disk's commit rate. We rejected writing both files under one flush, without measuring it:
  a power loss could keep the watermark and drop the frame, and a power loss at all validators at once would then send
  many into a recovery that needs a quorum of others. A caller that shares a disk should commit less often instead.
- **A damaged watermark copy is not always harmless.** Falling back to the other copy would miss a damaged newest copy
  together with a lost last frame. A torn watermark write implies a durable frame beyond the surviving copy, so we require
  that frame. The price is an unnecessary recovery when only the older copy is damaged.
- **A nonce in each frame.** A chained checksum alone lets old frames behind a corrupt one come back if the replacement
  has the same payload, which is plausible for a recovery marker. Erasing the tail would cost I/O and crash cases.
- **Rewrite the last frame at start-up**, if the watermark does not cover it. After a failed `fdatasync` Linux keeps the
  pages readable and clean, so a restarted process could replay a frame that a sync alone would never make durable.
- **`fdatasync` after each 1 MiB of background writes**, instead of `sync_file_range`, which needs `unsafe` and leaves
  the data in the device's cache for the log's next flush. Snapshots still write at 913 MB/s. Not compared.

## Wrong guesses

- The first benchmark took device bytes from `/proc/self/io`, and showed 17 bytes per payload byte for the buffered
  variant and 30 for raft-engine. The device's own counters show 1.24 and 2.12. The process counter probably charges a
  whole large folio for each small write.
- Replay first ran at about 500 MB/s on a loaded machine, and we suspected the two small reads per frame. `dd` varied
  as much there, from 0.4 to 3.7 GB/s regardless of the block size. Idle, replay runs at 2.6 to 3.0 GB/s, so there is no
  read-ahead buffer. The kernel's read-ahead on this device is 8 MiB; a smaller one is unmeasured.

## Can the tests fail?

We removed 13 safety steps, one at a time: the syncs of the frame, the watermark, the snapshot, the archive index and the
last archive data file; five directory syncs; the rewrite of the last frame; the nonce; and the backup's check for a new
snapshot. The tests caught 11. They missed the two directory syncs in `Log::open`, because no workload killed the process
between a rename and its sync without also cutting the power. A test for that case now catches both.
