# The peak on one machine

## Problem

200,000 transfers/s through 40 validators on 32 virtual cores leaves 160 µs per transfer for everything. The tag `baseline`
(`9fb19f0`) is the first commit that does the whole job. It already had the SIMD kernel and thrifty voting.

The machine is a virtual one on a shared host. The generator signs the same way in every run, and its cost per transfer
ranged from 16 to 27 µs, so the machine's own speed varied by 1.6 times. Until the last runs, builds ran beside the
benchmarks. The steps below are single runs, and most were not measured alone.

## Steps

| change | transfers/s | p99 | validator µs | generator µs | what it showed |
| --- | --: | --: | --: | --: | --- |
| prefetch in groups of 128; locks in a slab | 148,000 | 20 s | 2.64 | 19.5 | CPU per transfer was fine, but the first seconds certified almost nothing, and the backlog never cleared |
| `validator init` preallocates the log | 137,000 | 22 s | 3.16 | 24.0 | disk bytes per transfer fell from 181 to 100, and nothing else changed: the disk was a wrong guess |
| mimalloc never purges | 190,500 | 19 s | 2.86 | 17.5 | 63% system time in the first seconds, clearing huge pages |
| no huge pages for the heap; 2 workers per validator; hedge later under congestion; check a successor again after verification | 199,900 | 730 ms | 2.66 | 16.4 | RSS fell from 985 to 496 MB, widened batches from 35% to 1%, and refusals from 20,000 to 0 |
| coordinate hints; channels that block at once | 193,800 | 1.5 s | 2.76 | 21.2 | relative to the generator, a validator became 20% cheaper; it receives 176 bytes per transfer instead of 126 |
| the same on an otherwise idle machine | 200,000 | 231 ms | 2.77 | 21.0 | the machine is about 90% busy |

## Against the baseline

`retail`, alternately, three runs each, on an otherwise idle machine with IFMA:

| commit | p50, ms | p99, ms | p99.99, ms | validator µs | network bytes | disk bytes |
| --- | --- | --- | --- | --- | --: | --: |
| `baseline` | 14.9, 15.5, 15.5 | 99, 188, 161 | 5,400, 5,000, 6,100 | 8.18, 8.34, 8.24 | 145 | 233 |
| `a333cfa` | 12.3, 12.3, 13.5 | 28.1, 23.7, 27.2 | 40, 34, 34 | 7.60, 7.75, 8.14 | 199 | 147 |

Without IFMA, `baseline` certified 11,000 to 14,000 transfers/s at 41 to 49 µs, and `200ce64` all 50,000 at 11.3 to 11.9 µs.

`24fda55` alternated with `baseline` on 32 cores without IFMA, with 40 validators for 6 s. Latencies and unfinished arrivals are of the source `retail`. Every run with a report passed its audit.

| workload | commit | transfers/s | p99, ms | validator µs | unfinished |
| --- | --- | --- | --- | --- | --- |
| `retail`, 2 million accounts | `baseline` | 12,698, 15,142, 15,096 | 10,732, 10,592, 10,584 | 44.9, 39.4, 38.0 | 32,453, 25,412, 25,377 |
| | `24fda55` | 50,302, 50,166, 50,068 | 89, 70, 73 | 10.3, 10.8, 10.6 | 0 |
| `peak-one-machine`, 4 million | `baseline` | No report within a timeout of 100 s, three times | | | |
| | `24fda55` | 75,640, 78,720, 81,212 | 10,805, 10,707, 10,691 | 6.9, 6.7, 6.5 | 740,590, 710,437, 718,798 |

## The account table under a hypervisor

On 4-core machines the state thread took 2.1 µs per transfer and read, against an estimate of 0.3. The profile put it on
the prefetch instructions and on the first use after them. A microbenchmark of 2.5 GB, in nanoseconds per access with 26
of work:

| group | no prefetch | prefetch to L2 | prefetch to L1 | plain loads | 12 ahead, inside the loop |
| --: | --: | --: | --: | --: | --: |
| 16 | 337 | 50 | 43 | 61 | 256 |
| 256 | 376 | 46 | 33 | 43 | 148 |
| 2,048 | 370 | 86 | 89 | 88 | 171 |

So a whole batch is too large a group, and prefetches must be adjacent. `find_many` fell from about 14% of the profile to
about 3%. The hash map of recent locks was another 5%, because a burst left it large and cold.

## Where a validator's 2.8 µs go

From a profile of the whole machine. A validator verifies 30 of every 40 transfers. The limits are for one unshared core
([signature-verification.md](signature-verification.md)); here each core has a busy SMT sibling.

| part | limit | measured | cause of the gap |
| --- | --: | --: | --- |
| sender signatures | 0.38 | 1.05 | SMT, and buckets that other processes evict from L2 |
| ids and Merkle tree | 0.10 | 0.20 | SMT, padding and transposes |
| account table, locks, log encoding, certificates, votes | 0.20 | 0.85 | seven TLB misses; three passes over each batch, on different cores |
| TCP, TLS, decoding | 0.10 | 0.45 | copies in rustls and in framing |
| log and archive | 0.05 | 0.20 | four device requests per commit |

At a quarter of the rate, batches of 130 cost each validator about 600 µs beyond their transfers: 18 context switches, a
commit, a vote and a certificate. That fixed cost, and 40 validators syncing one disk, set the latency of `retail`.

## One thread per validator, and what remains

[validator-threads.md](validator-threads.md) took a fifth off the validators. The host was probably slower then than for the runs above:
two workers per validator cost 3.3 µs instead of 2.8, and no longer held the rate. A profile of the peak, in percent of the machine:

| bucket additions | other signature work | hashing | ledger, decoding, TLS | store | generator | gateways | relays | idle |
| --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 19 | 7 | 5 | 31 | 4 | 15 | 9 | 3 | 6 |

Each validator's thread runs 44% of the time and waits for a core for 40%, although about a tenth of the machine is idle. So the
peak's latency is run-queue delay. Asking 28 or 27 voters instead of 30 saved 0.1 to 0.3 µs, and left p99 at 225 and 218 ms.

In `retail` the shared disk is the limit. It completes 2,000 flushes a second, one at a time, and is 93% busy with them. A commit needs
two, and this file system has no journal, so each `fdatasync` also writes the inode: a commit takes 3 to 5 ms. Batches of 8 ms instead
of 5 saved 0.9 µs, and raised p99 from 31 to 39 ms.

## The host decides the peak

The peak needs about 30 cores, so a few percent of host speed separate 200 ms from seconds. Runs of 20 s unless stated:

| build | steal, % | transfers/s | p99 | validator µs |
| --- | --- | --- | --- | --- |
| `a333cfa`, on a faster host | not recorded | 200,000 | 122, 157, 243 ms | 2.81 |
| `41077ea` | 1 | 199,000 | 340 ms | 2.61 |
| `acb69ee`, 8 s, so without a snapshot | 1, 3 | 199,000 in the first | 210, 181 ms | 2.54 in the first |
| `fcf21cd`, with twice the generator threads | 3, 6 | 171,000, 179,000 | 14, 9.9 s | 3.00, 2.77 |
| `b1b60bf` | 7 | 187,000 | 6.3 s | 2.73 |
| one spare vote under overload (the figures in the docs) | 2, 1, 4 | 197,000, 197,000, 187,000 | 1.4, 1.8, 10.7 s | 2.78, 2.83, 2.85 |
| `afe9510`, which is `a333cfa`'s validator, right after those | 2 | 148,000, with 135,000 unfinished | 18.7 s | 3.58 |
| `8b98df7`, right after that | 1 | 154,000, with 83,000 unfinished | 18.4 s | 3.57 |

The last two rows suggest that the host had become slower, and that the later builds are no regression. They are single runs. In the
first two runs with one spare vote, per-second p99 stayed under 0.7 s until second 13 to 14, which is about when the snapshots are due.

`retail` alternated with `baseline` on that host: p99 44, 41 and 66 ms against 119 ms, 5.0 s and 368 ms, at 7.6, 7.6 and 6.4 µs against
7.9, 7.4 and 7.9. Without IFMA, `fcf21cd` alternated with `afe9510`: 206, 112 and 120 ms against 5.1 s, 5.7 s and 466 ms. In the same
runs, `disk-loss` at half rate recovered in 11.1, 9.1 and 8.7 s against 47.7, 22.0 and 35.3 s.

## Overload

At twice the peak, 874 of 884 batches went to all 40 validators, which added a third to the signature checks. The first guess was that
refusals in small retry batches had penalized every validator; scaling those penalties changed nothing. A burst of batches overflowed all
2 MB send queues at once, and each overflow counted as a rejection. With 8 MB, 14 of 510 batches were widened. Goodput did not rise
measurably, because the generator takes a quarter of the machine to offer that load.

## Not tried

- `spare_votes = "all"` against thrifty voting at the peak. The machine has no room for a third more signature checks.
- Short references to known accounts. The gateway would need the account table.
- Verifying live certificates of several gateways together. Catch-up does, and halves their cost.
- Keeping transfers in their encoded form instead of 176-byte structures: an estimated 4% of the machine.
- Wider windows in the multi-scalar multiplication. By calculation they gain nothing at 2,000 signatures. Randomizers of 64 bits would
  save a sixth of the bucket additions, and were rejected for their forgery probability.
