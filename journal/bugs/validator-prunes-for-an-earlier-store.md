# A validator without a binding pruned for an earlier store

**Found by** a model that tested release 0.5.0. It was a known issue.

**Symptom.** An indexer started on an earlier log under its mount point, while its validators had no binding yet, or had lost it. They pruned, and the real store ended with 1 of 21 credits.

**Cause.** A validator without a binding accepts the first store that it sees, and nothing else told the stores apart.

**Fix.** `init` names the store in a watermark beside the key, and only that store advances it. An exporter or indexer presents no other store, and no outdated copy, to any validator.

| option | why not |
| --- | --- |
| The store's id in `history_keys` | The earlier log was a copy, with the same id |
| An adoption after the validator has listed the key | Every new exporter would need another step, with two hosts' clocks, and a lost binding would stop pruning |
| The log's commit count as the watermark | An outdated copy catches up, and passes it |
| Refusing the start | An indexer that no validator lists could no longer start from a backup |

**Tests.** `earlier_log_under_a_mount_point_is_presented_to_no_validator`, `validator_without_a_binding_gets_no_earlier_export_from_under_a_mount_point`.

**Cost.** One small synced file for each segment, or every 5 s for an indexer with new records. After a mistaken `init` on a mount point, the real store needs `init --adopt`.

**Limits.** If the validator has no binding and the watermark is absent too, the first store is still accepted. So is a copy that the real store has never run ahead of.
