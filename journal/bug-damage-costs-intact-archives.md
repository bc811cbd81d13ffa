# One flipped bit or one missing file cost the intact archives

**Found by** four models, which tested the core, the storage, the operator's tools and clients' records.

| trigger | effect | cause | fix |
| --- | --- | --- | --- |
| A flipped bit in `log.header` or an archive's header | Backups failed, and the next start discarded everything | Nothing corrected or scrubbed headers | Their readers, and the watermark's, try each bit. The scrub rewrites headers from memory |
| A flipped bit in a frame | The recovery deleted all later records | `Archive::open` truncates, and the `retained.*` links to the only copy were removed | A start corrects the bit. After worse damage, a retained file without another name is discarded instead of removed, also without a watermark |
| The same, while running | Unnoticed until the restart | The scrub did not read the log | It does, and requests a snapshot |
| No snapshot, in a log that has installed a checkpoint | A standby that "writes nothing" had truncated both archives | Only the replay noticed, after the truncation | The read-only inspection compares the log's last checkpoint table with the snapshot's |

Correcting bits in `decode_envelope` itself was rejected: other crates use it for objects of any size.

**Tests.** `crates/validator/tests/validator/damaged_files.rs`, and `log_without_the_snapshot_of_its_installation_starts_a_recovery`.

**Cost.** A start decodes the log's entries twice, and a scrub pass reads the log; neither was timed. Every recovery in an existing directory leaves the last segment of each archive as a discarded file.
