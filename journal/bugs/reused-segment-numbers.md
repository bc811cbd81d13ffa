# An exporter reused the numbers of segments that had been moved

**Found by** a model that tested the operator's tools.

**How it showed.** A job moved finished segments to cold storage. The running exporter started again at segment 0, and the
job's next run overwrote the earlier files. Release 0.3.0 did that only after a restart.

**Cause.** A [fix for replaced volumes](unmounted-export-volume.md) ends the export's connection if the previous segment is
missing. The next connection took both its cursor and its number from the store.

**Fix.** The number never decreases while the process runs. The cursor still comes from the store, because a move cannot be told
from an older copy of the volume: exporting the retained records again is safe in both cases. The store is the only durable
cursor, so a restart on an emptied store starts at 0, as in 0.3.0. docs/operations/history.md says to leave the last segment.

**Test.** `export_has_no_hole_after_its_directory_was_empty_or_outdated`, whose last assertion fails without the fix.

**Found with it.** The documented `docker run --read-only` gave an exporter no writable `TMPDIR`, so it exported no checkpoint.
A model showed that with a read-only mount. The command now has a volume at `/tmp`; it was not run under Docker.
