# One flipped bit or one missing file cost the intact archives

**Found by** four models, which tested the core, the storage, the operator's tools and clients' records.

| trigger | effect | cause | fix |
| --- | --- | --- | --- |
| A flipped bit in `log.header` or an archive's header | Backups failed, and the next start discarded everything | Nothing corrected or scrubbed headers | Their readers, and the watermark's, try each bit. The scrub rewrites headers from memory |
| A flipped bit in a frame | The recovery deleted all later records | `Archive::open` truncates, and the `retained.*` links to the only copy were removed | A start corrects the bit. After worse damage, a retained file without another name is discarded instead of removed, also without a watermark |
| The same, while running | Unnoticed until the restart | The scrub did not read the log | It does, and requests a snapshot |
| No snapshot, in a log that has installed a checkpoint | A standby that "writes nothing" had truncated both archives | Only the replay noticed, after the truncation | The read-only inspection compares the log's last checkpoint table with the snapshot's |

Correcting bits in `decode_envelope` itself was rejected: other crates use it for objects of any size.

**Tests.** `crates/validator/tests/validator/damaged_files.rs`, and `log_without_the_snapshot_of_its_installation_starts_a_recovery`.
The original script of the last row raced, because a recovery from records can beat the download. With peers that prune, it shows the bug in 3 of 3 runs of 0.3.0,
and in 0 of 3 with the fix.

**Cost.** A start decodes the log's entries twice, and a scrub pass reads the log; neither was timed. Every recovery in an existing directory leaves the last segment of each archive as a discarded file.

## Found in a review of the fix

A model that reviewed the storage fixes showed this on real processes.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| Without a watermark, a start filled the archive disk and exited. The fix had caused this. | It copied the last segment, although the log had every record. | It copies only if the archive has records that the log lacks. A copy that does not fit is not begun, and the start waits with the reason in `/ready`. | `start_without_a_watermark_needs_no_room_for_a_copy_of_the_archives`, `detach_without_room_for_its_copies_names_their_size_and_changes_nothing` |
| After a rollback of the data and key directories, a start cut 216,001 bytes of records to 8,903. | The log counted as intact, so nothing was retained. | Every start makes that comparison. | `rollback_that_only_the_archives_show_needs_a_recovery_after_a_kill_at_any_step` |
| An archive's first entry caused a false header repair, or failed a backup. The fix had exposed this. | The index was truncated, and its header written again. | An intact header is never truncated, also at a start. | `header_is_intact_at_each_step_of_an_opening_and_of_the_first_entry` |

**Cost.** A start reads and decodes the log once more. That was not timed.
