# A restore hides a later rollback

**Found by** a model that reviewed the validator. Also in 0.3.0.

**Symptom.** With a separate `archive_directory`, restore a backup, then roll back the data directory and the watermark. The validator votes for a second transfer in the same incarnation.

**Cause.** `RecordCountMarker::read_count` ignores an `archive.rebuilt` of another watermark, even a later one.

**Fix.** `archive.rebuilt` applies to every watermark. Just before the commit that completes a recovery, it is renamed to `archive.recovered`, which applies only to the
watermark that it names. Otherwise a kill before the marker's removal would refuse a recovered log with fewer records.

**Rejected.** Accepting only a later watermark of the same log: a position does not reveal its log, and a recovered log counts its commits from 0.

**Also found,** by a new test: a corrupt `archive.rebuilt` counted as absent, so a rolled-back log returned after a restore. `original-record-count` now applies beside it.

**Tests.** `archives_show_a_rollback_that_follows_any_step_of_a_restore_or_a_start` and `rolled_back_log_does_not_return_after_a_restore_and_a_start`.

**Cost.** One rename and one directory sync for each recovery.

## Without a watermark

**Found by** a model that reviewed that fix, on real processes: two certificates with one liar of four.

**Symptom.** The same, if the watermark was lost or deleted before the restore. A start without a watermark hid the rollback too, until its recovery had announced an incarnation.

**Cause.** Each marker names a watermark, so none was written without one.

**Fix.** Such a restore writes both markers, with a position of zeros. So does a start that sets archived records aside. Writing them at every start without a watermark
failed `start_without_a_watermark_needs_no_room_for_a_copy_of_the_archives`.

**Test.** `archives_show_a_rollback_that_follows_restores_or_starts_without_a_watermark`. **Cost.** Two small files, as in any other recovery.

## A marker that 0.3.0 never removed

**Found by** the same model. This release restored a backup, and 0.3.0 completed the recovery. After a later recovery from a checkpoint and the upgrade, the stale marker refused the intact log.

**Fix.** A restore raises the format versions, as a start does: `restore_raises_the_versions_that_earlier_releases_refuse`. **Cost.** 0.3.0 does not start after this release's restore.
