# The undo of a killed restore deletes archives that a killed start has reverted

**Found by** a model that reviewed [the revert on a wrong directory](killed-restore-and-wrong-directory.md). A regression of that fix.

**Symptom.** A restore is killed after it has created `log.restored`, and before it has removed the archive directory's pending marker.
A start with a wrong `data_directory` begins a recovery, and stops before it has retained the archives. The manual undo on the right paths then deletes the original archives, and the intact log needs a recovery.

**Cause.** That start gives the archives their names back. The undo removes `archive.*` whenever `log.restored` exists.

The archive directory has the same files just before and just after `log.restored` appears, so a start on another data directory cannot tell the two states apart.

**Fix.** Such a start first links the archives as `retained.*`, through a view that shows them under their original names, and only then reverts the renames.
The undo removes no `retained.*`, so the log returns beside those.

**Failed attempt.** Without the revert, this undo works, but `intact_log_returns_after_any_step_of_a_restore_and_a_start_on_a_wrong_data_directory` fails.

**Tests.** `undo_returns_the_log_after_a_killed_restore_and_a_killed_start_on_a_wrong_data_directory`, and the search in `restore_sequences.rs`. Without the fix, that search
also showed the mirror case: a killed restore with a wrong `data_directory`, and a killed start on the right one.

**Regression.** The first view hid the restore's prefix. Archives that an earlier start had retained were then discarded under that prefix, over the originals. A deeper run of the search showed it.
The view now reserves the prefix, as the revert does. Test: `intact_log_returns_after_every_short_sequence_beside_the_retained_archives_of_an_undone_restore`.

**Cost.** A few more directory listings when a recovery starts. No format changes.
