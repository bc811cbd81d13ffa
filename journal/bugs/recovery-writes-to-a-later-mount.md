# A recovery deleted files from a volume that was mounted meanwhile

**Found by** a model that tested the validator's core.

**Symptom.** A validator started without its data volume and began a recovery. The operator mounted the volume and restarted it 3 s
later. By then the recovery had written a snapshot, and had deleted `snapshot.base.N` from the intact volume. With one other lost disk, the network could not continue.

**Cause.** `OsDisk` joined its path and the file name for every operation, so a mount, a rename or a changed symbolic link moved a running process into another log's directory.

**Fix.** `OsDisk` opens its directory once, and uses `openat`, `renameat`, `linkat` and `unlinkat`. The relay's cursors and the wallet's files use the same type.
The validator also [reports a path that names another directory](votes-into-deleted-files.md), and does not complete the recovery in the hidden one.

**Test.** `disk_keeps_its_directory_when_another_one_takes_the_path`.

**Cost.** One descriptor for each directory, which must be readable.
