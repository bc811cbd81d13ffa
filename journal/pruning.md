# Pruning and state sync

## Problem

At the peak, a validator wrote about 400 GB of archive a day and deleted none. A recovery applied every record since the genesis and kept
each id in memory. A missing data file meant data loss, and one index file grew by 96 bytes per record.

## Deleting

| option | result |
| --- | --- |
| Punch holes in the single index | Needs `fallocate`, sparse copies in backups, and reaches the 16 TB of ext4 in three years. Not built. |
| **One index for each data file** | The first index keeps its name, and is replaced by the archive's start once it is pruned. Old archives open as one segment. Chosen. |

The ledger logs which prefix each checkpoint covers. A separate file would have disagreed with an old copy of the log, a backup or a returning
log. The archive's start also names its checkpoint, because the two directories can be rolled back separately.

## Installing

| option | result |
| --- | --- |
| Restart, and install while loading | No concurrency, but a second load and a start-up check. Not built. |
| Install in short steps | Every component that reads the ledger needs a new state in which it must not. Not built. |
| Log the installation as one entry | Durable at once, but replay, backups and the start-up verdict then depend on the checkpoint's file. Not built. |
| **One step at the start of a commit, and no further commit until its snapshot is durable** | Replies already wait for commits, so nothing signed can leave early. It needs up to 72 bytes per account for the rows. Chosen. |

The sequences show how many applied transfers are beyond the cut, so the archive is read backwards for exactly those, usually none. A validator
that turns out to have the whole checkpoint never pauses.

`installation_cost` with 40 million accounts, in seconds of one thread. The 32 cores had a load average of 80 to 190. Both runs are shown.

| ledger | verification, which workers share | installation | encoding the snapshot |
| --- | --- | --- | --- |
| empty | 15.3, 5.0 | 26.3, 14.0 | 1.8, 1.3 |
| every account outdated | 16.5, 9.0 | 7.1, 6.2 | 1.0, 1.0 |

## Faults of the first implementation

| found by | fault |
| --- | --- |
| simulator | Peers pruned records after listing them. The relay fetched those for ever, because only a list from before them names the checkpoint. |
| simulator | A repeated `Start` discarded chunks that the relay had counted. |
| simulator | A recovery did not fetch reported records from a peer that had installed a checkpoint. |
| reading | A faulty validator could list a certificate that only it held, serve no chunk, and so pause the catch-up. The target now needs f + 1 holders. |

Seeds 0 to 19,999 then passed, with 2,855 installations: 474 with transfers beyond the cut, 92 of two chunks, and 190 followed by a crash.
`quorumpay-model pruning --transfers 3` has 9,949,814 states and no violation. With two transfers, it has one without each of its six rules.

## What a recovery waited for

After ten minutes of absence and under 5,000 equivocations/s, a wiped validator had not voted 130 s later. The code showed two causes. Each has a
test, but that run of 40 validators was not repeated.

- A reporter's cutoff expired 10 s after a page. So after its catch-up, the subject had to adopt all locks of the meantime, up to 500,000 from each reporter.
- A stall of 9 s discarded all adopted pages of a report.

Locks from before the announcement still cost their signatures on the state thread. A recovery with 203,000 split slots took 15.7 s at n = 4.

## Runs

`pruning`: 7 validators and a million accounts, on 32 cores that other work also used. The last column is for the stopped and the wiped validator.

| rate scale | load average | audit | unfinished | one validator's archives, limit 100 MB | current after |
| --- | --- | --- | --- | --- | --- |
| 0.2, with turns of 5.1 s and a limit of 20 MB | 110 to 140 | passed | 0 | 88 MB, after two checkpoints | 14.4 and 22.0 s |
| 0.5 | 80 to 95 | passed | 0 | level at the limit | 13.8 and 15.4 s |
| 1, beside a second cluster | 80 to 120 | failed | 1,559,254 | up to 533 MB, then 97 | 22.3 and 34.4 s |
| 1 | 77 to 87 | passed | 0 | 97 to 281 MB | 12.4 and 11.2 s |

The gate of 10 s was not met. Checkpoints and catch-up run at niceness 10, so other processes starve them: turns end without a checkpoint, and
the catch-up after an installation is longer and slower. In the third run, the recovery was incomplete when two more validators stopped. All
validators then agreed on one transfer more than the generator knew, with 635 equivocations unfinished. A run without any checkpoint had the same
difference, of 30 with 169 unfinished.

With 4 validators, 200,000 accounts and 50,000 transfers/s, a recovery after 1.0 million transfers took 5.4 s and about 230 MB, by catch-up. After
10.2 million it took 4.9 s and about 200 MB, by a checkpoint.

On an otherwise idle virtual machine with 8 cores, one run each:

| rate scale | audit | honest unfinished | current after |
| --- | --- | --- | --- |
| 0.2 | passed | 0 | 4.3 and 5.3 s |
| 0.4 | passed | 0 | 5.0 and 4.7 s |
| 0.8, a test build with the fixes below | passed | 2,067,547 | 31.3 and 44.1 s |

At 0.4, a download began at most 0.3 s after the validator listened with its state loaded, and took 1.3 s. The installation took 0.7 and 1.3 s, and
the catch-up the rest, so we changed no interval. At 0.8 the machine was overloaded, neither validator received a checkpoint, and both caught up by records.

## The failed audits

We reproduced two faults, both in the generator.

- A recovery adopts its peers' locks, so a transfer with four locks of seven can get a fifth, and relays then complete it. The generator resolved slots
  at the end of the drain, when stopped validators only start. With three such validators and 40,097 slots, it expected 22 transfers and all had 249.
  It now waits for the recoveries, and that run passes with 1,116. The logs of the two original runs were not available.
- A run ended with an error if the certificate of an attacked slot was pruned. Reading all slots during the run would add load, and the sender's
  balance depends on other shards' credits. So the collected votes identify the transfer. `bench check` still needs the certificate.

`byzantine` had a difference of 11 on a saturated host, without a recovery. We did not reproduce that. The code showed that one timeout left a validator
without proofs, and that a failed submission of a quorum lock was not repeated. The generator now scans until nothing is left to complete.

## Limits

- The lock archive is never pruned.
- The download is not kept across a restart.
- A backup fails if pruning passes its snapshot while it runs.

## `pruning` with longer turns

Release builds at the full rate. The archive's size is the largest at the end of the run, against a limit of 100 MB. Its course over time was not recorded.

| machine | generator | current after, s: returning; wiped | archive, MB | audit |
| --- | --- | --- | --- | --- |
| 32 cores, 70% idle | corrected | 2.6; 2.0 | 170 | passed, nothing unfinished |
| Three of 8 cores, 9 to 14% idle | corrected | 3.0, 5.7, 21.4; 4.5, 9.6, 25.0 | 195, 198, 300 | passed; the third left 275,931 unfinished |
| 8 cores, three runs | uncorrected | 6.7, 12.0, 11.8; 9.3, 11.4, 14.1 | 99, 100, 104 | the first two failed by 12 and 1 transfers |
