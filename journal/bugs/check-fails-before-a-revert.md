# `validator check` asked for a recovery that a start did not need

**Found by** a model that reviewed the storage.

**Symptom.** A restore is killed before it creates `log.restored`, or the revert of its renames is incomplete. `validator check` reports a missing file and advises a recovery.
The next start gives the files their names back, and needs none.

**Cause.** The check modifies nothing, so it omitted the revert.

**Fix.** If the files are incomplete and a start would revert a restore, the check repeats on a view that shows them under their original names.

**Tests.** `check_passes_without_any_modification_while_a_start_would_revert_a_restore`. The search in `restore_sequences.rs` compares the check with a start in every state.

**Regression,** found by a model that reviewed the fix. After the passing check, the operator neither undid the restore nor started, and ran another with a wrong `data_directory`. That removed
the archives' pending marker without a revert, so its undo left them renamed. A restore now resolves that marker as a recovery does.
Test: `intact_log_returns_if_a_restore_into_a_wrong_data_directory_follows_a_killed_one_and_is_undone`.

**Unchanged.** After a killed restore with a wrong `data_directory`, the check fails, and a start enters standby. It reverts the archives once a quorum has attested.

**Cost.** A failed check lists both directories once more.
