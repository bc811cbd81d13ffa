# A cleanup of old files stopped an exporter

**Found by** a model that reviewed [the fix for unmounted volumes](unmounted-export-volume.md).

**Symptom.** After old files were deleted by their age, the exporter and the Parquet writer stored nothing until a restart.

**Cause.** The marker is the oldest file, and its absence counted as an unmount.

**Fix.** A writer creates another marker if the directory still has the same device, inode and creation time.

**Test.** `deleted_marker_is_replaced_only_in_the_bound_directory`.

**Cost.** One failed write and its retry. If a remount has changed the device, a deleted marker still needs a restart.

That review also found [a copied export](copied-export-shares-its-marker.md), [an earlier log](earlier-log-on-the-mount-point.md),
[an interrupted first start](interrupted-first-indexer-start.md) and [slow gap fills](indexer-oldest-journal.md#slower-gap-fills).
