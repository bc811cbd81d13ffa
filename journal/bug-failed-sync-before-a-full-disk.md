# A power loss cuts a log after a failed sync and a start on a full disk

**Found by** the simulator, in seed 15229. Validator 6 aborts at a failed `fdatasync`, restarts on a full disk, and later restarts with free space.
After a power loss, its log ends at commit 1, and its watermark is at commit 17. It enters standby, so it signs nothing twice, but it needs a recovery.

**Cause,** from the trace and not confirmed: the start on the full disk reads commit 2 from the page cache, and does not make it durable.

**Open.** No fix was tried, and it has not been shown on real processes. `known_issue_power_loss_after_a_failed_sync_and_a_start_on_a_full_disk` runs that seed.
A change of the schedule can hide it, so a fix needs a directed test.
