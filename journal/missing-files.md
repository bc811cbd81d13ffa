# Starting with missing files

## Problem

Release 0.1.0 treated a missing file as a lost disk. It renamed the log, started an empty one, and moved the watermark
with its first commit. That cannot be undone, and a recovery ends only if q others are active. Starting f + 1 validators
for two seconds with a misspelled `archive_directory` therefore halted the network for ever, with every byte intact.

## Options

| option | result |
| --- | --- |
| Exit, and require a flag or a command to start a recovery. | Safe, but a replaced disk would need an operator, and a flag left in a unit file brings the fault back. Not built. |
| Let a validator leave a recovery when its files return. | It may already have announced an incarnation, so this changes the safety argument and the model. Not built. |
| Run the recovery on files in memory, and write them after the attestations. | Every part of the store would need a second mode. Not built. |
| **A standby before the store opens.** | A state machine of under 100 lines that only counts attestations. Chosen. |

## Why it is safe

A validator in standby signs only its relay's delegation, so to the protocol it is down. Afterwards it runs the unchanged recovery, with a
new challenge. The model needs no new state.

It waits for q attestations, although the choice of an incarnation needs only q - 1. With q - 1, a validator could reset
its log while a recovery, which needs q reports, is impossible.

A log that an intact watermark proves to be old still starts a recovery at once. Waiting would invite an operator to
restore the matching old watermark, and the rollback would then be undetectable.

## What we found on the way

- **Before the first snapshot, a wrong archive directory worked.** The replay rebuilt the archives in it, and the damage
  appeared only when the path was corrected after a snapshot. The index must now exist once the log has a commit.
- That required a directory sync when an index is created. Without it, a power loss could drop the name, and a
  network-wide one could leave every validator in standby.
- Opening the store modified files before it had checked all of them: it removed old snapshots, and truncated the first
  archive before it opened the second. The checks now come first.
- A missing snapshot looked like an old log. It leaves a gap in the segment numbers, which an old copy does not.
- Our first version required only that the segments have no gap, and took any other log for a rollback. The promise check then
  halted the network for ever in three ways: with the last segments hidden, with another validator's directory, and by
  correcting a typo at f + 1 validators that had each recovered into it. Every segment up to the watermark's must now exist, and a
  file beside the watermark names the log. Putting the id into the watermark would have changed its format.
- **Rejected: watching for the files to return.** During a `cp -r`, the header appears before the segments, which looks
  like a rollback. The operator restarts the validator instead.

## Results

The simulator restarts any number of validators with unmounted disks, and requires that no file changes before a standby
and that no recovery starts. The first 150 seeds passed, with 304 standbys ended by a mount and 229 by a quorum.

## Limits

- Validators that make the mistake one after another each recover into the wrong directory. If f + 1 of them correct it at
  once, they wait in standby until they return to that directory.
- An old copy that lacks the watermark's segment waits in standby too. Its watermark stays intact as the evidence.
- Faulty validators can attest that they are active and then withhold their reports.

## Later

Two of these choices were wrong: an old copy skipped the standby, and attestations never expired. Each halted a network
for ever. [A log that returns](returning-log.md) built the second option, and removed the file that named the log.
