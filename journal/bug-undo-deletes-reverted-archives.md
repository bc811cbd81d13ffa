# The undo of a killed restore deletes archives that a killed start has reverted

**Found by** a model that reviewed [the revert on a wrong directory](bug-killed-restore-and-wrong-directory.md). A regression of that fix.

**Symptom.** A restore is killed after it has created `log.restored`, and before it has removed the archive directory's pending marker.
A start with a wrong `data_directory` begins a recovery, and stops before it has retained the archives. The manual undo on the right paths then deletes the original archives, and the intact log needs a recovery.

**Cause.** That start gives the archives their names back. The undo removes `archive.*` whenever `log.restored` exists.

**Open.** The archive directory has the same files just before and just after `log.restored` appears, so a start on another data directory cannot tell the two states apart.

**Failed attempt.** Without the revert, this undo works, but `intact_log_returns_after_any_step_of_a_restore_and_a_start_on_a_wrong_data_directory` fails.
That case needs only one kill, so the revert stays.

**Not tried.** Linking the `discarded.N.*` archives as `retained.*` before they are renamed.

**Test.** `known_issue_undo_after_a_killed_restore_and_a_killed_start_on_a_wrong_data_directory`.
