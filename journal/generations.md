# Generations, and one decision for a validator's start

## Problem

A recovery and a restore modified the only copy of the log and the archives in place. To let the watermark's log return, they linked the originals
as `retained.*` or renamed them to `discarded.N.*`, and an operator undid a restore by renaming files. A start inferred what had happened from nine marker files.
`validator check` had a second search, which tried a repair before a revert, while a start did the opposite. A design review counted nineteen bug entries about these files.

## Step 1: `decide_start`

A start reads facts, a pure function decides, and one loop executes the decision: on the disks, or on overlays for `validator check`. The file names were unchanged,
and so was every scenario test. Each log is now read once, instead of once for each version of the archives. We did not time that.

## Step 2: generations

| option | result |
| --- | --- |
| A subdirectory for each generation | `Disk` is one flat directory, and so are its locks, its crash model and every runbook command. Not built. |
| Give the new files the ordinary names once the recovery completes | Many renames beside running threads, with a marker for a crash between them: the old design, mirrored. Not built. |
| The watermark names the active and the pending generation | A lost or damaged watermark is not written during a recovery, and a rolled-back one must be refuted by the archive directory alone. A log that has resumed beside rebuilt archives must also accept its original ones. So each directory needs its own record. Not built. |
| **A suffix `@N`, and a marker in each pending generation of the archives** | Patterns such as `archive.*` still match, and generation 0 is the layout of every release. Chosen. |

The watermark's replacement still commits a recovery, and its format and the incarnation rules are unchanged, so the model needed no change.

| marker | now |
| --- | --- |
| `retained.log`, `retained.archives` | Never written: the originals keep their names. |
| `restore.pending`, `superseded.restore` | Never written for a new restore, which renames nothing. Its undo deletes `*@N`. |
| `archive.rebuilt`, `archive.recovered`, `original-record-count` | Kept, as the record of a pending generation. See the third option. |
| `archive.truncated` | Kept for a replay. [Overwriting the tail instead](bugs/killed-start-hides-rollback.md) fails on an unreadable block. |
| `log.restored` | Kept. It now also excludes the log before it. |

**The code did not shrink.** The review estimated 550 fewer lines. These files had 1,196 lines in release 0.4.0, and their successors have about 1,820. Of those, 490 are
migrations, and the writers of the old markers are gone.

## Migration

Nothing is converted in advance. `retained.*` counts as the oldest generation, and gets the ordinary names only if a log resumes on it. So a standby still writes nothing,
`validator check` needs no second implementation, and the old undo keeps working after an upgrade.

Before step 2, the search of `restore_sequences` saved its 11,433 states: up to five operations, or three with one kill. The marker code was that of 0.4.0, and the file formats those of this release.
The new code starts from each. 710 of them are a committed fixture. The larger set found two faults in the first migration, both of which kept an intact log from returning:

- A start reverted the renames of a restore on another data directory one by one. After a power loss in between, that restore's undo deleted the reverted files. It now links all of them first.
- A recovery truncated restored archives of generation 0 in place, although no other archives fitted the log. It now writes a new generation beside them.

Reading the code found two more:

- The last commit of a recovery removes `log.restored` before it replaces the watermark. A crash in between let the replaced log resume, even a rolled-back one. That log is now discarded first.
- The guard of output paths recognized a validator's directories by exact file names.

With those fixes, all 11,433 states give the expected result, as do a third of them after any further operation, and 280 after a power loss at any step of one. Simulator seeds 0 to 1,999 pass.
The executable of 0.4.0 was also killed during the recovery after a restore, and this release completed that recovery.

## Test on processes

A second test killed a validator of four before a random rename, link, removal, truncation or file creation of a restore, a recovery or a start. It combined that with empty or old
directories and an old or missing watermark, and a third of the networks began each trial with 0.4.0. None of about 540 trials resumed on an outdated log.

An undo failed when the kill came after the last commit had begun to discard the replaced log, while `log.restored` still existed. No file is deleted, and renaming them back lets the log resume.
We kept the order: removing `log.restored` first lets a rolled-back log resume, and replacing the watermark first would let the undo delete the current log.

A generation number is unique only among the mounted directories. A restore beside an unmounted archive volume chose the number of that volume's current archives, so the runbook's undo now requires the pending marker.

## Limits

- Messages name a file without its suffix.
- Until a recovery ends, the files that it will discard have no common prefix.
