# A backup failed during pruning, and a failed `init` could not be repeated

**Found by** the promise checker, whose retry then hid it, and again by a model that checked clients' records. A model that tested the operator's tools found the second.

**Backup.** A slow copy reached the archives after the validator had pruned the segment with the snapshot's last record. The backup now opens that segment together with the snapshot,
and remembers the chain before it. If pruning has passed it, the copy starts there. Holding every segment was rejected, because a large archive has thousands of files.

The backup also started again whenever a snapshot finished during the copy of the log, and synced each segment within that window. It now starts again only if the copy is
incomplete, and syncs afterwards. The checker's retry is removed.

`validator check` had the same race with pruning. It now repeats a failed check of an archive whose start has moved.

**Init.** It wrote `log.header`, failed at the watermark, and then refused its own header. A header without a segment, a snapshot or a watermark holds no vote, so it no longer counts.
Removing the header after the failure would not have covered a kill.

**Tests.** `backup_succeeds_when_pruning_passes_its_snapshot_at_any_step`, `archive_check_passes_when_a_segment_is_pruned_at_any_step` and `creation_that_cannot_write_the_watermark_can_be_repeated`.

**Cost.** None known.

## Found in a review of the fix

A model that reviewed the storage fixes showed this on real processes.

**Symptom.** A backup that overlapped a checkpoint's installation succeeded, and its restore loaded 0 of 560 transfers. The fix had caused this.

**Cause.** A copy that reached the watermark was accepted although a newer snapshot existed. Frames after an installation do not follow from the older snapshot.

**Fix.** Each copied frame passes the installation check of a start. Otherwise the attempt is repeated, or fails if there is no newer snapshot.

**Tests.** `backup_has_the_snapshot_on_which_its_frames_depend` and `log_without_the_snapshot_of_its_installation_starts_a_recovery`. The two tests of a backup
beside a writer had run only without a watermark, and now run with one too.

**Cost.** A backup decodes the log that it copies.
