# A full disk hung or aborted a validator, or harmed it later

**Found by** four models, which tested the core, the storage, the operator's tools and other systems' incidents. The restored segment was known from reading, and its test reproduced it.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| No reply at all during an installation | Its snapshot blocks commits, and paused below `min_free_bytes` | It starts only with room for the snapshot, and uses the reserve | `installation_waits_for_room_for_its_snapshot_and_the_validator_answers_meanwhile` |
| No pruning without a free block | The new start needed a temporary file | It is overwritten in place after `ENOSPC` | `archive_is_pruned_without_any_free_space` |
| Two files for each record after a start on a full disk | The segment size came from the free space, once | It follows the free space, and is at least 1 MiB by default | `start_on_a_full_archive_disk_leaves_no_tiny_segments` |
| An abort for lack of descriptors | Unsynced segments stayed open until 1 MiB was written | At most 32 do | `small_archive_segments_do_not_stay_open` |
| Ready while records piled up in memory | Only free bytes counted | So do a failed write and a lack of inodes | `disk_is_full_while_an_archive_entry_cannot_be_written` |
| Deleting `discarded.*` freed nothing during a recovery | `retained.*` linked the same files | Each has one name, and `/ready` says when it may be deleted | `files_that_a_recovery_sets_aside_have_one_name_so_that_deleting_it_frees_them` |
| An abort after a restore | The restored segment grew with each commit, beside prepared ones | The log moves to a prepared segment | `short_segment_is_left_for_a_prepared_one` |

The validator does not delete retained files by itself, because only the operator knows whether the lost log can return.

**A commit that met `ENOSPC`** aborted the process. That takes a disk without a free block and without a prepared segment, or a copy-on-write file system.
The store now repeats the write every 100 ms. Plain waiting would hang every client, so new requests are rejected at once, except those with which an exporter permits pruning.

- The repeated frame and watermark copy go to the same offsets. The first attempt may have left a valid frame, and a replay would end at a second one in the next segment.
- `ENOSPC` from a sync stays fatal, because the kernel may have dropped the pages.
- Requests that were admitted before the failure wait with the commit. Reads are rejected, because the state in memory is not durable.

Tests: `commit_that_meets_a_full_disk_can_be_repeated`, `commit_whose_watermark_meets_a_full_disk_is_repeated_at_the_same_offset` and
`commit_waits_for_space_while_archives_are_served_and_other_requests_are_rejected`.

If another program takes the last 4 MiB during an installation, its snapshot pauses, and all replies used to wait with it. That now counts as a blocked commit:
`requests_are_rejected_while_an_installation_waits_for_space`.

**Cost.** An installation needs 32 free bytes per account, plus 40 for each that the genesis lacks. With a tiny explicit limit, a commit syncs the archive after every 32 segments.
