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

## After an earlier start on the mount point

A model that reviewed the fix started an exporter once before the mount. That left `records` on the mount point, so a later unmount passed the check. With an unmount
of 22 s, the volume got 64 of 294 transfers. Parquet's `_progress` had the same effect: 32 of 290 rows.

The first idea was to refuse a store without segments once one has been seen. An early start that stores a segment defeats that, and lost 226 of 297 transfers.
Requiring the last segment would refuse an older copy, in which an exporter must continue. So each directory now has a marker with a random name, which a
process requires before each write and after each segment or Parquet file. The second check also keeps a misplaced object from being acknowledged.
A process moves to another directory only from one without data to one with data, as at a late mount.

Tests: `unmount_is_noticed_after_an_earlier_start_on_the_mount_point` and `unmount_is_noticed_although_the_mount_point_has_a_progress_file`.

Cost: a writer that has stored data on the mount point needs a restart after the mount, and reports an error until then.

The unmount of a volume without data from a mount point with data has the inputs of a late mount. The start without the volume [was fixed later](start-without-a-history-volume.md).
