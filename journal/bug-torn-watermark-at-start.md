# A torn watermark write during a start forced a recovery

**Found by** a model that checked the promises, from another's lead.

**Symptom.** After a power loss within the sector that every start writes, the validator entered standby: "one watermark copy is damaged, and the log ends at the other". At f + 1 validators, that stopped the network.

**Cause.** A torn copy is harmless only if the log is beyond the other copy. A commit ensures that, but a start wrote an equal position in place.

**Fix.** A start replaces the file atomically. It must also work on a full disk, so it writes in place there, and the window remains in that case.

**Test.** `start_overwrites_no_watermark_copy_unless_the_disk_is_full`.

**Cost.** One rename and one directory sync for each start.

## A second power loss

A model that checked the promises tore a commit's watermark write, and then the next start's rewrite of the last frame. That frame alone shows that the damaged copy hides no
commit, so the validator entered standby, in 3 of 3 runs.

A watermark write follows its frame's sync. So beside a damaged copy, a start now syncs that frame without rewriting it. If the copy was damaged otherwise, and that frame's sync
had failed too, a later power loss costs a recovery and no safety. Test: `start_after_a_torn_watermark_write_omits_the_rewrite_of_the_last_frame`.
A first test with simulated power losses passed without the fix, because the simulated disk writes sectors atomically.
