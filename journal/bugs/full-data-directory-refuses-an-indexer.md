# An indexer could not restart while `data` was full

**Found by** a model that reviewed [the marker of the log](earlier-log-on-the-mount-point.md).

**Symptom.** `data/log` and `data/indexes` had their own volumes with free space, and a restart failed because the file system of `data` had none. Release 0.3.0 started.

**Cause.** Each start replaced `log_created` by a new file.

**Fix.** Without room for a copy, the marker is overwritten, which is atomic within its one sector. Ignoring the error would have left an outdated marker, which accepts an earlier copy of the log.

**Test.** `marker_is_updated_without_free_space_in_the_data_directory`.

**Cost.** None. The first start of 0.4.0 still needs one free block in `data`.

[history-store-identity.md](../history-store-identity.md) replaces this mechanism.
