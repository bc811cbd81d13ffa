# `validator check` failed in good states, and passed in bad ones

Models that tested the operator's procedures and the promises found the first two rows on real processes. The third was a documented
limit, and the fourth came from comparing `check` with a start.

| how it showed | cause | fix | test in `validator/verification.rs` |
| --- | --- | --- | --- |
| Beside a validator that was pruning, 60 of 1,026 checks asked for a recovery | The check read the snapshot and the archive's start, and opened the segments later | The archive's check repeats if its start has moved, as for a backup. The whole check repeats, up to 8 times, if the snapshot has changed | `pruning_beyond_the_snapshot_that_was_read_passes` |
| Another network's data passed, and the start then failed | Only the loader compared the network id | The check compares that of the snapshot or of the log | `files_of_another_network_fail_with_or_without_a_snapshot` |
| A damaged archive passed | Like a start, it verified the last entry only | It verifies every entry that the snapshot counts. A start writes the later ones again | `damaged_entry_before_the_last_fails` |
| It asked for a recovery after damage that a start repairs | It omitted the repair | It repairs in memory | `damage_that_a_start_repairs_passes_and_stays_unmodified` |

The scan of the entries is outside the repetition, and resumes after a pruning. It outlasts many snapshots on a large archive.

## Cost

The check reads both archives, so its duration grows with them. It reads the snapshot and the log twice.
