# An indexer without the volume of its log acknowledged records

**Found by** a model that tested the operator's tools.

**Symptom.** `data/log` was a mount point, and the indexer started once without that volume. It became ready, and the validators pruned. With the volume back, a feed had 20 of 40 credits.

**Cause.** An empty directory counted as a new log. The indexes reveal another log only after their first flush.

**Fix.** A start creates `data/log_created`, and refuses an absent or empty log beside that file or beside indexes. The indexes alone would not do, since they can be unmounted too.
An unmount of all of `data` needs [another check](start-without-a-history-volume.md).

**Test.** `start_without_the_volume_of_the_log_is_refused`.

**Cost.** Starting anew takes an empty `data`, not only empty `log` and `indexes`.

[history-store-identity.md](../history-store-identity.md) replaces this mechanism.
