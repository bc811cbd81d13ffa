# A stopped validator's backup failed after a power loss

**Found by** a model that tested the operator's tools, with power losses on ext4 images.

**How it showed.** `validator check` passed, and the validator started without a recovery. But `validator backup` reported
`archive.locks.index` as corrupt at offset 0. Release 0.3.0 made that backup.

**Cause.** While no snapshot counts an entry of an archive, each start writes its header again, without a sync. The backup read
that header to detect concurrent pruning, and failed if it was torn.

**Fix.** With no counted entry, the backup takes a damaged header as that of an empty archive, as a start does.
`Archive::check_files`, the other reader of a stopped archive, already did not read it.

**Test.** `backup_needs_an_archive_header_only_if_its_snapshot_counts_an_entry`, which also checks that a durable header's damage
still fails the backup.
