# A restore hides a later rollback

**Found by** a model that reviewed the validator. Open; also in 0.3.0.

**Symptom.** With a separate `archive_directory`, restore a backup, then roll back the data directory and the watermark. The validator votes for a second transfer in the same incarnation.

**Cause.** `RecordCountMarker::read_count` ignores an `archive.rebuilt` of another watermark, even a later one.

**Fix.** None was tried. One candidate is to accept the marker of a later watermark of the same log.

**Test.** `known_issue_restore_hides_a_later_rollback`.
