# One damaged bit in the wallet service's embedded store needed a backup

It was a known issue of release 0.5.0. A backup lacks the later payments, so its recovery is a loss.

**Symptom.** After a flipped bit in a table, reads of its block failed, and from the next compaction on every payment. After one in `current`, the service did not start.

**Cause.** The tables and the manifests had checksums, but no redundancy.

**Fix.** Those files never change. After each checkpoint and compaction, each new one gets a file with the XOR of its blocks and a checksum of each. A read, a compaction or an opening that meets damage
repairs its shard, and tries again. `current` is rebuilt from the newest manifest, if the parity shows that one to be intact.

**Rejected.** A copy of `current`: after a crash it can be one version behind, and an opening on that version deletes the newer tables. A scan at each start: it reads the whole store.

**Tests.** `any_one_block_of_a_shard_is_repaired` overwrites each block of each file. `damaged_table_is_repaired_by_a_read_and_by_a_compaction` was an expected failure. The two tests of refusals now delete the parity first.

**Cost.** 0.2% of the tables' size plus 4 KB for each, and one read from the page cache and one synced file for each new table, on the checkpoint's threads. The first start after the upgrade reads all tables once. The payment rate was not measured.

**Limits.** Two damaged blocks of one file, and damage of the log since the last checkpoint, still need a backup. Nothing scrubs tables that are not read.
