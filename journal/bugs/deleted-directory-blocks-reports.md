# Two segments after a deletion block every report

**Found by** a model that tested release 0.5.0.

**Symptom.** The directories of f + 1 running validators were deleted under load, with a small `archive_limit_bytes`. They reported a full disk and refused reports, so the runbook's procedure never ended.

**Cause.** [One segment](votes-into-deleted-files.md) of a deleted directory stays in memory. A second one began before the validator noticed the deletion, and its entries stayed buffered, which counts as a full disk.

**Fix.** The bound is 64 MiB instead of one segment, and a segment in memory grows to that size. It cannot be unbounded: a validator that has lost only its archives keeps applying records.

**Test.** `deleted_directory_takes_64_mib_in_memory_whatever_the_segment_size`.

**Cost.** Up to 64 MiB more for each archive, only after a deletion.
