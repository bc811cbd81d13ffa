# A killed restore and a start on a wrong directory made an intact log need a recovery

**Found by** a model that reviewed the storage, and killed `validator restore` at each rename.

**Symptom.** A restore was killed while it renamed the archives. One start then had a wrong `data_directory` or `archive_directory`.
The next start, on the right paths, refused the intact log at 3 of 14 kill points.

**Cause.** Only the data directory's `discarded.N.restore.pending` triggered the revert.

- With a wrong `archive_directory`, the start reverted the data directory and retired its marker. No later start reverted the archives.
- With a wrong `data_directory`, the recovery retained partly renamed archives, and wrote new files under the original names.

**Fix.** Before a start checks its files, and before a restore, `RestoreState::resolve_archive_markers` handles a marker that only the archive directory has.

| the data directory has | action |
| --- | --- |
| `discarded.N.superseded.restore` | The archives are reverted too |
| `log.restored` with that N | All renames are complete, so the marker is removed |
| neither | The archives are reverted only once a recovery may start, which then retains all of them |

**Tests.** `intact_log_returns_after_any_step_of_a_restore_and_a_start_on_a_wrong_data_directory` and `..._wrong_archive_directory` fail without the fix.
`restore_is_undone_after_any_step_and_starts_on_the_right_and_a_wrong_data_directory` passes without it too, and checks that the manual undo still works.

**Regression.** The first version reverted `log.header` only in the data directory. If one directory held the log and the archives, a wrong `data_directory` left the header renamed.
The kill sweep showed it. Test: `log_header_is_reverted_if_the_archive_directory_is_the_right_data_directory`.

**A killed revert.** A model that reviewed the fix also killed the start with the wrong `archive_directory`, between the revert of `log.header` and that of the pending marker.
The next start saw the header and removed both markers, so the archives stayed renamed. It now skips the revert only if `discarded.N.log.header` exists too.
Test: `intact_log_returns_after_a_killed_restore_and_a_killed_start_on_a_wrong_archive_directory`.

**Rejected** by reading. Reverting whenever the archive directory has a marker: the right data directory may already have `log.restored`, and the manual undo would then delete the originals.
Superseding only the count markers on a name collision: the original archives would stay split between `retained.*` and `discarded.N.*`.

**Cost.** Three more directory listings per attempt to open the store. No format changes.
