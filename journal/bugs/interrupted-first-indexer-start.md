# A kill during an indexer's first start left a corrupt store

**Found by** a model that reviewed [the support for mount points](indexer-database-on-mount-point.md).

**Symptom.** With `data/log` as a mount point, a kill at 116 of the first start's 265 syncs made every later start report a corrupt store.

**Cause.** A database was created under another name only if its directory was absent.

**Fix.** It is always created in the subdirectory `database.new`, and then moved up, `version` last. A start repeats an interrupted creation, and completes an interrupted move.
A file that marks the log as incomplete, and permits its deletion, was rejected: an earlier release would ignore the file and store payments in that log.

**Tests.** `interrupted_creation_of_a_log_on_a_mount_point_is_repeated` and `interrupted_move_of_a_new_log_is_completed`. They replace an expected failure that put
an incomplete database directly in `data/log`. Only an earlier release leaves that, and it is still refused, because a log that has lost its keyspaces looks the same.

**Cost.** Six more directory syncs for each new database.
