# A start on a copy of the data directory excluded the original

**Found by** the simulator's seed 1863, after another fix had changed its schedule. A model that reviewed it reproduced it on real processes, also with 0.3.0.

**Symptom.** A wrong path named a copy of the data directory that had every commit, and an older snapshot. A start on it failed in a sync. With the path corrected,
the validator entered standby: "archive locks has 0 entries, expected at least 2". Nothing was lost, because the copy is intact and starts without a recovery.

**Cause.** The copy matches the watermark, so it is a valid log. A start truncated the archives to its snapshot, and the original's newer snapshot needs more entries.

**Fix.** `Archive::open_for_replay` verifies the entries after the snapshot, and truncates only from the first damaged one. The replay overwrites the others with the same bytes,
so neither a kill nor a power loss changes them. Entries that the log lacks are removed after the replay.

**Unchanged.** Beside the archives of an incomplete recovery, a start still truncates a copy, because `retained.*` may link the files.

**Rejected.** Retaining the archives at every start copies their last segments. Skipping the kept entries would leave the pages of a failed `fdatasync` unwritten.

**Tests.** `original_returns_after_any_step_of_a_start_on_a_copy_with_an_older_snapshot`, `replay_keeps_every_entry_through_a_power_loss_at_any_step` and
`replay_replaces_a_longer_different_or_damaged_tail`. The simulator's exemption for this case is removed.

**Cost.** A start reads the archive entries after the snapshot once. That time was not measured.
