# A torn watermark write during a start forced a recovery

**Found by** a model that checked the promises, from another's lead.

**Symptom.** After a power loss within the sector that every start writes, the validator entered standby: "one watermark copy is damaged, and the log ends at the other". At f + 1 validators, that stopped the network.

**Cause.** A torn copy is harmless only if the log is beyond the other copy. A commit ensures that, but a start wrote an equal position in place.

**Fix.** A start replaces the file atomically. It must also work on a full disk, so it writes in place there. That first left the window open. It now rewrites the newest copy if the other one is older,
and only syncs two equal copies: `torn_watermark_write_of_a_start_on_a_full_disk_is_no_loss`.
The upgrade of an earlier release's watermark overwrote both copies on a full disk. It is now left to the next commits there, and the log's header keeps earlier releases out
meanwhile: `first_start_on_a_full_key_disk_keeps_one_watermark_copy`.

**Open for that header.** It has one copy, which an upgrade on a full data disk overwrites. Waiting for space would keep the new release from freeing a disk that the old one has filled,
and omitting the write would [let the old one open the log](earlier-release-opens-upgraded-files.md): `known_issue_first_start_on_a_full_data_disk_overwrites_the_log_header`.

**Test.** `start_overwrites_no_watermark_copy_unless_the_disk_is_full`.

**Cost.** One rename and one directory sync for each start.

## A second power loss

A model that checked the promises tore a commit's watermark write, and then the next start's rewrite of the last frame. That frame alone shows that the damaged copy hides no
commit, so the validator entered standby, in 3 of 3 runs.

Beside a damaged copy, a start now replaces the frame's segment with a synced copy, which no power loss can tear. The first fix only synced the frame, which
[lost it after a failed sync](failed-sync-before-a-full-disk.md). Test: `start_beside_a_damaged_watermark_copy_makes_the_last_frame_durable_without_overwriting_it`.
A first test with simulated power losses passed without the fix, because the simulated disk writes sectors atomically.

On a full data disk, the start deletes prepared segments to make room for that copy: `prepared_segment_makes_room_for_the_copy_of_the_last_frame_on_a_full_disk`. A running validator keeps one even then.

**Open on a full data disk without a prepared segment.** The start then overwrites the frame, so a second torn write costs a recovery and no safety:
`known_issue_start_on_a_full_data_disk_overwrites_the_frame_after_a_torn_watermark`.

| rejected | reason |
| --- | --- |
| Wait for space | One torn write would then need an operator, because only a running validator frees its disk. |
| First repair the watermark with the intact copy's position | The damaged copy may have released a vote. After a torn rewrite, the log would count as intact without it. |
| Rewrite only if a direct read differs | A failed sync leaves the frame in the page cache only where the file system lacks `O_DIRECT`. |
