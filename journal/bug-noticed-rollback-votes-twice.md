# A start that has noticed a rollback still votes twice

**Found by** a model that reviewed the storage fixes, on real processes. 0.3.0 votes twice too.

**How it shows.** The data and key directories are rolled back, and the archives are current. The start logs `the archives have records that the log lacks`, becomes
active in its old incarnation, and votes for a second transfer of a slot.

**Cause.** `LedgerStore::load` only keeps those records as `discarded.*`. The watermark alone decides on a recovery, and it matches the log.

**Open.** No fix was tried: it changes a recovery rule, and was found too late to check that in the model and the simulator. The start should recover if the records
belong to this network, and make that durable before it discards them. `known_issue_rollback_that_only_the_archives_show_starts_no_recovery` shows it.
