# A validator kept voting into deleted files

**Found by** a model that replayed other systems' incidents.

**Symptom.** After `rm data/*` at one validator and `rm watermark` at another, both voted and stayed ready. Their next restart stopped the network.

**Cause.** Commits use open descriptors, and `fdatasync` succeeds for an unlinked file.

**Fix.** Once a second, the validator checks the names of the files that a restart needs, the link counts of the open segment and watermark, and the inodes of its directories.
Any loss fails `/ready` and raises an alert. A lost log or watermark also stops votes and certificates, and a lost snapshot is written again.

Aborting was rejected: if f + 1 operators make the same slip, their state exists only in memory, and an abort would end the network. For the same reason such a validator still
reports to recoveries. Forgetting that announcement is the same as losing the disk just after the report. It answers `GetStatus` with the phase `standby`, so the protocol is unchanged.

**Tests.** `validators_whose_files_are_deleted_stop_voting_and_recover_one_after_another`, `validator_is_not_ready_while_a_file_or_a_directory_is_moved_away`,
`validator_does_not_vote_after_its_log_segment_is_replaced_by_a_copy` and `deleted_snapshot_is_written_again`.

**Cost.** Four directory listings per second. Votes continue for up to two seconds after a deletion; the recovery fences them like those before it.
