# A volume with a link to the log was not listed

**Found by** a model that reviewed [the list of mount points](start-without-a-history-volume.md).

**Symptom.** `data` was a volume, and `data/log` a symbolic link to another. Without the first, the indexer created a new log, and a feed later had 20 of 40 credits.

**Cause.** Only the mount point of the link's target was listed, although the link disappears with the volume that contains it.

**Fix.** The directory of each link on the path is checked too, for `location` as well.

**Test.** `volume_that_contains_a_link_is_required`.

**Cost.** None.

[history-store-identity.md](../history-store-identity.md) replaces this mechanism.
