# A cleanup of old files stopped an exporter

**Found by** a model that reviewed [the fix for unmounted volumes](bug-unmounted-export-volume.md).

**Symptom.** After old files were deleted by their age, the exporter and the Parquet writer stored nothing until a restart.

**Cause.** The marker is the oldest file, and its absence counted as an unmount.

**Fix.** A writer creates another marker if the directory still has the same device, inode and creation time.

**Test.** `deleted_marker_is_replaced_only_in_the_bound_directory`.

**Cost.** One failed write and its retry. If a remount has changed the device, a deleted marker still needs a restart.

## Open finds of that review

No fix was attempted for these.

| find | test |
| --- | --- |
| A volume that was copied from its mount point shares the marker, so its unmount is not noticed. It has the inputs of a restored copy, in which a writer must continue | `known_issue_unmount_from_a_copy_goes_unnoticed` |
| An indexer accepts a log that an earlier start has left on the mount point `data/log` | `known_issue_earlier_log_on_the_mount_point_is_accepted` |
| A kill during the first start leaves a corrupt log, if the directory `data/log` existed | `known_issue_interrupted_first_start_on_a_mount_point_leaves_a_corrupt_log` |
| Each commit that fills a gap flushes two keyspaces, which makes the fill about 11 times slower | None |
