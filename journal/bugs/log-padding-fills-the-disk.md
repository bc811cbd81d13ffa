# Light traffic filled the data disk with padding

**Found by** three models independently, which tested the core, the storage and the operator's tools.

**Symptom.** With single payments, 128 MiB volumes and a snapshot interval of 16 MiB, all validators had 112 MiB of log and no snapshot after 15,000 to 28,000
payments. They stopped together, and a restart did not help.

**Causes.** The interval counted payload bytes, and each commit takes a multiple of 4,096. A full disk then forbade the snapshot that would have released the log.

**Fix.**

- The interval counts whole frames, also in the replay at a start.
- A snapshot may use the reserve of `min_free_bytes`. A full disk causes one if it would release a segment or let pruning advance. One that does not fit is repeated only with more free space, because each attempt costs a frame.
- A full disk deletes the segments that are kept for reuse, and a spare that cannot be completed.

The first version failed its own test. Prepared segments count as headroom, and with a reserve of three segments they left too little for the snapshot. Now only the first may use the reserve.

**Tests.** `snapshot_interval_bounds_the_padded_log_also_across_restarts`, `validator_whose_log_has_filled_the_disk_frees_it` and `snapshot_that_does_not_fit_is_repeated_only_with_more_space`.
The intervals of the simulator, the fuzzer and two tests were given in payload bytes. They were scaled so that a log still has many commits.

**Cost.** More snapshots under light traffic, by the ratio of frame to payload: 11 to 22 in the runs above. A validator whose snapshot exceeds its free space still needs a larger volume.

## A snapshot that exceeds the free space

A model that reviewed the storage fixes let 0.3.0 fill a disk with log, leaving 512 KiB for a snapshot of 1 MB. The upgraded validator stayed full.

| cause | fix | test |
| --- | --- | --- |
| Prepared segments held space that the snapshot needed | A full disk deletes all but one first | `prepared_segments_make_room_for_the_snapshot_on_a_full_disk` |
| A snapshot started only below `min_free_bytes`, which by default is half of a snapshot of 40 million accounts | It starts below 96 free bytes per account | `snapshot_that_exceeds_the_reserve_starts_before_the_log_takes_its_space` |

The cost is up to one snapshot for each log segment while a disk is that full.

Other files could still take that room at once. The validator then lost nothing, and resumed only when space was added. These options were examined, not built:

| option | why it is no fix |
| --- | --- |
| Delete the log or the previous snapshot first | They are the only durable copy of the votes, so a crash would be a lost disk, possibly at all validators |
| Punch holes in the padding | A frame's padding is less than a block |
| Rewrite each segment without padding | It needs a new format, and room for one copy: over 1 MB with single payments, against the 512 KiB above. Full batches have almost no padding |
| Write the snapshot to the archive's disk | By default that is the same disk |

**The fix** reserves the room in advance, as further prepared segments of a checkpoint's size in all. They need no new kind of file, and released segments supply them without a write.
The first version kept them until the disk was full. By reading, an archive on the same volume would then have stopped payments one checkpoint's size earlier. So they go as soon as the free space is below
twice the sum of that size and `min_free_bytes`, and a snapshot follows once it is needed.

The test is `log_is_released_after_other_files_have_taken_all_free_space`. A disk that fills before the segments are prepared still needs more space:
`known_issue_log_stays_while_its_snapshot_exceeds_the_free_space`.

It costs up to 48 bytes of disk for each account, and nothing below 350,000 accounts.
