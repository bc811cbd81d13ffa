# A volume that was mounted under a running writer was not listed

**Found by** a model that reviewed [the list of mount points](start-without-a-history-volume.md).

**Symptom.** An exporter continued in a copy on a new volume. Its next start accepted the bare mount point, and the volume got 66 of 87 transfers.

**Cause.** Only a start updated the list.

**Fix.** The exporter and the Parquet writer check and update the list whenever they bind a directory, before any data there counts as stored.

**Test.** `volume_that_is_mounted_under_a_running_writer_is_required`.

**Cost.** A running writer also refuses a copy on a listed, bare mount point until its line is removed.

[history-store-identity.md](../history-store-identity.md) replaces this mechanism.
