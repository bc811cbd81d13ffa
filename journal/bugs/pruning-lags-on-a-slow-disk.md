# Pruning of small segments fell behind on a slow disk

**Found by** repeating the promise checker with `--pruning` at a load average above 300 on 32 cores. `archives_are_pruned` failed in 2 of 41 runs.

**How it showed.** A validator still served a transfer after 60 s, although its exporter and the checkpoints kept up. Nothing was lost.

**Cause.** A segment is 1/32 of `archive_limit_bytes`, so the checker's limit of 64 KiB gives about 20 segments a second. Each step of the
maintenance thread deleted one, with two syncs, and alternated with the steps of snapshots. With slow syncs, the archive grew faster than that.

**Fix.** One step deletes the segments above the limit together, up to 1 MiB, and writes the archive's start once. The same records are
deletable as before. With the default limit, a full segment has at least 1 MiB, so a step still deletes one.

| delay added to each sync | before | after |
| --- | --- | --- |
| 20 ms | 0 of 2 runs failed | 0 of 1 |
| 40 ms | 2 of 2 | 0 of 2 |

**Wrong guess.** A starved exporter: it runs at a low priority, but stored a segment about every second while it was connected.

**Tests.** `one_pruning_step_deletes_all_small_segments_above_the_limit`, in `crates/relay/tests/relay/pruning.rs`, fails without the fix.
`pruning_of_several_segments_keeps_a_last_one_with_an_unreadable_index` covers a damaged index.

**Cost.** None measured. A snapshot still syncs each new segment, so a much slower disk can still exceed the checker's timeout.
