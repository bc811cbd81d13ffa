# A torn watermark write during a start forced a recovery

**Found by** a model that checked the promises, from another's lead.

**Symptom.** After a power loss within the sector that every start writes, the validator entered standby: "one watermark copy is damaged, and the log ends at the other". At f + 1 validators, that stopped the network.

**Cause.** A torn copy is harmless only if the log is beyond the other copy. A commit ensures that, but a start wrote an equal position in place.

**Fix.** A start replaces the file atomically. It must also work on a full disk, so it writes in place there, and the window remains in that case.

**Test.** `start_overwrites_no_watermark_copy_unless_the_disk_is_full`.

**Cost.** One rename and one directory sync for each start.
