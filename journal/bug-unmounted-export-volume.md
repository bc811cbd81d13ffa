# An exporter without its volume acknowledged records

A model that tested deploy/ started an exporter before its volume was mounted. It began a new export under the mount point, and the validator pruned. The real export had 1,268 of 3,110 transfers.

The example's `location` is the mount point, and only the validator's unit required its mounts. The units of the exporter and the indexer now do too.
Test: `unit_of_each_history_store_waits_for_its_volume`.

The process itself cannot tell an empty mount point from the replacement of a lost volume, on which it must start again. Without systemd, a `location` whose parent exists
only on the volume is refused while that is absent.

## While it runs

A model that tested the operator's tools unmounted the volume for 5 s, or replaced it with a copy of that age. About 33 of 109 transfers were then absent from the export and from
Parquet, without an error, and the validator had pruned them. Both writers kept their cursor in memory, and checked only that the directory existed.

A process now creates `records` or `_progress` at its start, and writes nothing while that is absent. Requiring it only after the first write lost 35 of 140 transfers in a review.
A segment needs its predecessor, and a Parquet range the expected
`_progress`; otherwise the writer continues from what the store has. Comparing the device number was rejected, because a remount can change it.
An unmount between the check and the write can still misplace one object. What an older copy lacks is exported again only if the validator has not pruned it; otherwise it counts as a discontinuity.

Tests: `export_has_no_hole_after_its_directory_was_empty_or_outdated` and `no_file_is_missing_after_the_location_was_empty_and_then_outdated`.

Cost: one read of `_progress` for each range. Replacing a lost volume with an empty one needs a restart.
