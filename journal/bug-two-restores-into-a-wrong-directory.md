# Two undone restores into a wrong archive directory make an intact log need a recovery

**Found by** a model that tested the validator with random operations on real processes.

**Symptom.** A restore has a wrong `archive_directory`. The validator starts on the right one, and the restore is undone.
A backup with more records than the log is then restored into the wrong directory, and that is undone too. The log is refused: "the archive has 63 records and the log only 3".

**Cause.** The first backup was no longer than the log, or its restore was killed, so it did not raise `original-record-count`.
Beside `log.restored`, the start therefore took the original archives for those that 0.3.0 restores, and retained them with `archive.rebuilt`.
The second restore raised `original-record-count`, which applies to all archives with that marker.

**Open.** The recovery works as usual. The log also returns if `retained.archive.rebuilt` is deleted; the length of the retained originals then applies.

**Failed attempt.** Ignoring `original-record-count` in `Disks::read_marked_count` returns this log, but also a rolled-back one:
`rolled_back_log_does_not_return_after_a_restore_and_a_start` fails.

**Test.** `known_issue_undo_of_two_restores_into_a_wrong_archive_directory`.
