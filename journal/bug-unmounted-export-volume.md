# An exporter without its volume acknowledged records

A model that tested deploy/ started an exporter before its volume was mounted. It began a new export under the mount point, and the validator pruned. The real export had 1,268 of 3,110 transfers.

The example's `location` is the mount point, and only the validator's unit required its mounts. The units of the exporter and the indexer now do too.
Test: `unit_of_each_history_store_waits_for_its_volume`.

The process itself cannot tell an empty mount point from the replacement of a lost volume, on which it must start again. Without systemd, a `location` whose parent exists
only on the volume is refused while that is absent.

Cost: none.
