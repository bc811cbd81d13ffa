# A disk that filled without checkpoints stayed full

**Found by** a model that tested the promises, on real processes. 0.3.0 has it too.

**Symptom.** A relay was down while payments continued. Its validator stored no checkpoint, pruned nothing, and reached `min_free_bytes`. It stayed full after the relay
had returned. If checkpoints had stopped everywhere, all validators filled together, and payments stopped until operators added space.

**Cause.** Pruning needs two checkpoints that cover a record, and a full validator neither computed, downloaded nor installed one.

**Fix.** If checkpoints are necessary and sufficient to free the volume, the validator [stops payments early](../../docs/reference/pruning.md#a-volume-that-fills-without-checkpoints).
It still takes its relay's records, so that signers that stopped at different records reach one cut. After the first checkpoint it votes until one more transfer is applied,
which makes the second one due. Checkpoints may use the reserve, and a relay whose records are refused downloads them. No pruning rule changes, so the model does not either.

| rejected | reason |
| --- | --- |
| Prune by the newest checkpoint on a full disk | The model permits it, but the docs promise that a segment stays until the second-newest covers it. |
| Apply records or vote below `min_free_bytes` | The docs promise the opposite, and snapshots need that space. |
| Download on any full disk | A validator that may not prune would skip records for nothing. |
| Stop payments at three quarters of `min_free_bytes` plus a checkpoint (the first version, for large states) | A first checkpoint replaces no older file, and would leave the volume below `min_free_bytes`. |

**Tests.** `crates/relay/tests/relay/full_disk.rs`. The finder's script waited for less than `min_free_bytes`, which no longer occurs, so it now waits for the status `disk full`.

**Cost.** Such a validator stops voting earlier, by a quarter of `min_free_bytes` plus 48 bytes per account. A volume that only just held two checkpoint intervals now pauses for them.
After a download, its archive lacks the records that it missed, as after any state sync.

**Not fixed.** More than f validators that other files or 0.3.0 have taken below `min_free_bytes` certify at most one checkpoint, because the second needs their votes:
`known_issue_other_files_fill_more_than_f_disks_without_checkpoints`. Only the first two rejected rules would help.
