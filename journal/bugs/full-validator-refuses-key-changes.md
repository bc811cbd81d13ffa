# A full validator refuses key changes, and so stays full

**Found by** two models that tested release 0.5.0.

**Symptom.** A validator's archive volume was below `min_free_bytes`, and other seats changed their keys. It refused every later checkpoint for an unknown key, pruned nothing, and never voted again.

**Cause.** `SubmitKeyChanges` counted as an ordinary write, which a full disk or a lost log refuses. The checkpoint that would free the disk needed that change.

**Fix.** Key changes use the reserved space, as attestations do. That is safe only since [entries do not advance the log position](entries-hide-a-rollback.md).

**Test.** `validator_with_a_full_disk_or_a_lost_log_stores_key_changes`.

**Cost.** Up to 3 KB of the reserve for each change at n = 40. Only a quorum can create one.
