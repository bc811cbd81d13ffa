# A power loss cuts a log after a failed sync and a start on a full disk

**Found by** the simulator, in seed 15229. Validator 6 aborts at a failed `fdatasync`, restarts on a full disk, and later restarts with free space.
After a power loss, its log ends at commit 1, and its watermark is at commit 17. It enters standby, so it signs nothing twice, but it needs a recovery.

**Cause.** The full disk was a wrong guess. One watermark copy was damaged, a recovery continued the log, and the sync of its first frame failed. The next start took the
damaged copy for a [torn write](torn-watermark-at-start.md), which follows a successful sync, and so it did not rewrite that frame.

**Fix.** A start always writes the last frame again. Beside a damaged watermark copy, it does so by replacing the segment with a synced copy.

**A first fix left a window.** It omitted the rewrite only if the log was exactly one commit beyond the intact copy, and that commit was not a recovery's. A copy can also be
damaged after the failed sync of any other commit, as by a second corruption after the commit that completes a recovery. The files then equal those of a torn write, so no such rule is complete.

**Tests.** `start_beside_a_damaged_watermark_copy_makes_the_last_frame_durable_without_overwriting_it`, which fails with the first fix,
`restart_rewrites_the_unsynced_frame_of_a_recovery_beside_a_damaged_watermark_copy` and
`start_rewrites_the_unsynced_last_frame_of_a_recovery_beside_a_damaged_watermark_copy`. With and without the rewrite, the seed's traces are equal up to the start
that failed, so no change of the schedule hides it. It has not been shown on real processes.
Later changes gave the seed another trace, which passes without the rewrite, so these three tests replace its regression test.

**Cost.** A start beside a damaged watermark copy copies one segment, of 16 MiB by default.
