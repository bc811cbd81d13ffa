# Two undone restores into a wrong archive directory make an intact log need a recovery

**Found by** a model that tested the validator with random operations on real processes.

**Symptom.** A restore has a wrong `archive_directory`. The validator starts on the right one, and the restore is undone.
A backup with more records than the log is then restored into the wrong directory, and that is undone too. The log is refused: "the archive has 63 records and the log only 3".

**Cause.** The first backup was no longer than the log, or its restore was killed, so it did not raise `original-record-count`.
Beside `log.restored`, the start therefore took the original archives for those that 0.3.0 restores, and retained them with `archive.rebuilt`.
The second restore raised `original-record-count`, which applies to all archives with that marker.

**Fix.** The start no longer guesses from the counts. It marks the archives only if `log.restored` is empty, as 0.3.0 writes it, or if a restore may have left no record archive.
This release's restore writes `archive.rebuilt` before it copies an archive file, so other unmarked archives are not its own.

**Failed attempt.** Ignoring `original-record-count` in `Disks::read_marked_count` returns this log, but also a rolled-back one:
`rolled_back_log_does_not_return_after_a_restore_and_a_start` fails.

**Tests.** `intact_log_returns_after_the_undo_of_two_restores_into_a_wrong_archive_directory`, and the search in `restore_sequences.rs`.
The tests that imitate a restore of 0.3.0 now also empty `log.restored`.

**Also found** by that search: a restore is killed just before it writes `archive.rebuilt`, and starts with a wrong `data_directory` precede and follow its undo. The first retained
the empty archives without a marker, so the second did not recognize the undo, and discarded the originals. Any `discarded.*` file in an archive directory without a record archive now counts like `log.restored`.
Test: `intact_log_returns_if_starts_on_a_wrong_data_directory_surround_the_undo_of_a_killed_restore`.

**Unchanged.** If a restore is neither undone nor followed by a start, its archives stay marked, and a later, longer backup counts as evidence of a rollback.

**Cost.** None.
