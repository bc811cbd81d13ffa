# A permanent lock in 32 bytes

## Problem

An equivocator's lock stays for good. It took 270 bytes in the first release and 140 before this change, in a B-tree that the state thread
searched several times for each lock and proof. At 5,000 a second, that is 2.5 GB an hour.

## Options

A validator must still accept the locked transfer and refuse every other, and the transfer id alone has 32 bytes. Only the last was built.

| option | verdict |
| --- | --- |
| Read the id from the lock archive | An attacker could put a disk read on the vote path. |
| Abstain once a slot has a proof | A transfer that a quorum has locked could no longer complete. |
| Truncate the id | A sender chooses both transfers, so 21 bytes take 2^84 hashes, and that one pair deceives every validator. |
| **16 bytes of a keyed hash** | Chosen. The key is in the snapshot. Whoever reads it needs 2^64 hashes for that one validator. |

The other 16 bytes hold two archive positions and the log position. The key of the slab entry reuses the row's field for a recent lock, and
one bit per account lists the slots in order for reports. The entry is full, so a release's reserve needs one of the row's two free flags
and a table of its own.

## Figures

One virtual machine with 8 AMD EPYC cores. The builds differ in this change alone, and alternated.

| `permanent_locks 4000000`, per lock | memory, bytes | archiving, µs | proof, µs | loading, ns |
| --- | --- | --- | --- | --- |
| B-tree | 140, 140, 140 | 3.4, 3.3, 3.8 | 3.6, 3.5, 3.9 | 331, 387, 410 |
| slab | 33.1, 33.1, 32.3 | 1.0, 1.1, 1.3 | 1.6, 1.7, 2.0 | 75, 70, 62 |

Memory is the growth of the whole process, of which 1 to 4 MB is not entries. Loading is not free: 10 million locks add 0.7 s to a restart,
and 370 MB to each snapshot.

| 4 validators, 2 million accounts, 30,000 payments/s | honest p99, ms |
| --- | --- |
| no attack | 11.3 |
| 5,000 equivocations/s, B-tree | 16.1, 13.3, 18.5 |
| 5,000 equivocations/s, slab | 12.7, 12.9, 13.2 |

The very first run, with an earlier build, had 25 ms. That was not archiving, as we had guessed: on the fresh machine, a quarter of the state
thread's samples were first-touch page faults, because the attack grows the heap by over 100 MB.

Three more changes were not measured alone. The first is in the slab's build, and the others came later.

| change | reason |
| --- | --- |
| The replay postpones conflicts together with locks | Each conflict made it decode and hash every lock before it. |
| 128 proofs per step | A relay submits up to a second of proofs to all validators at once. |
| 256 locks per housekeeping step instead of 512 | A step took twice its intended quarter of a millisecond. |

## Open

The lock archive is never pruned or compacted, so it keeps the entries of slots that were applied later. [equivocated-slots.md](equivocated-slots.md) halves its entries.
