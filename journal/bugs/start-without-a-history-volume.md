# An exporter or indexer started without its volume

**Found by** a model that [tested deploy/](unmounted-export-volume.md).

**Symptom.** Without the systemd units, a process that started before its volume was mounted wrote to the mount point. The validator or the retention then deleted those payments.

**Cause.** All of its state was on the volume, so the start looked like the first one.

**Wrong guess.** An earlier entry held that no fix is possible, because an empty replacement of a lost volume gives the same inputs. It does not: the replacement is mounted.

**Fix.** Each start adds the mount points of `location` and `data/log` to a file beside the key, and refuses a directory whose listed mount point no longer is one.
Storing the directory's marker there was rejected. It would refuse an emptied directory, with which release 0.3.0 starts anew.

**Tests.** `start_is_refused_without_a_volume_that_an_earlier_start_has_listed` and `mount_points_are_added_to_the_list_and_then_required`.

**Cost.** A new file, `KEY.mounts`. Moving data from a volume to its mount point takes the removal of a line.

**Still open.** A start is not protected unless an earlier one had the volume and could write beside its key: `known_issue_exporter_without_its_volume_acknowledges_records`.
The process then has no state outside the volume, and the inputs of a first start that needs no volume. The systemd units cover that case.

[history-store-identity.md](../history-store-identity.md) replaces this mechanism.
