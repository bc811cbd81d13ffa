# Pipelined commits

## Problem

A commit syncs its frame and then the watermark, and one commit ran at a time. A vote therefore waited for up to four syncs: two of the running
commit and two of its own. With 13 validators down, one slow disk put that into every payment.

## Options

| option | syncs that a vote waits for, at most | outcome |
| --- | --: | --- |
| One sync per commit | 2 | Rejected [before](validator-cost.md#not-built): it cannot tell a torn frame from a damaged one |
| A log thread and a watermark thread, with a queue between them | 4 | Not built. The stages drift until a frame waits a whole sync for the second, and each commit gains a hand-off |
| The same, with one watermark write for all queued frames | 4 | Not built. It loses a detection; see below |
| **Two threads that each carry a whole commit, and take the second stage before the next commit starts** | 3 | Kept |

The next commit is formed only when its frame can be written, so it takes every vote up to then. It overlaps only after a frame that took 2 ms or
more. A fast disk thus has the same number of commits and wake-ups as before. A commit without a frame never overlaps, because it would hold
the first stage for a whole sync.

## What the verdicts depend on

"One damaged copy, and the log is beyond the other" counts as intact. That is sound only if the copies are at most one frame apart. Otherwise the loss of
the newer copy and of the last frame would hide a vote. So each frame gets its own watermark write. A start on a full disk overwrites the watermark
in place, and can now find two frames beyond it, so it writes the position before the last frame first. Removing either rule fails a test in
`storage/tests/storage/pipeline.rs`.

A frame is still written only after its predecessor is durable, so only the last one can be torn. `Log::append` performs a commit whole, after all
earlier ones, during a recovery and when the incarnation changes. The crash tests run every seed at both depths, and the simulator overlaps commits at random.

We overlooked that the installation of a checkpoint reads the newest records, from the pending changes or else from the archive. Those of a running
commit are in neither, so an overlapping installation failed and discarded its download. The simulator accepts that, because the relay downloads
again. No commit overlaps now while a complete download waits. Postponing only the installation would starve it on a slow disk, where one commit always runs.

## Result

3 of 4 validators with `worker_threads = 2`, 3 gateways, 1 million accounts and 15,000 payments/s, on 10 cores. The data is on tmpfs, and a preloaded library
adds 20 ms to each sync of one validator for 12 s. The builds also differ in changes to the gateway.

| ms, one run each | p50 | p99 | p99 of the worst second | p99 without the delay |
| --- | --: | --: | --: | --: |
| One commit at a time | 70 | 91 | 96 | 12 |
| Pipelined | 57 | 70 | 73 | 9 |

An earlier measurement of release 0.4.0 had 82 and 127 ms. The remaining 60 ms are the three syncs.
