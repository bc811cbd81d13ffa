# An indexer with `accounts` let a validator delete everybody else's history

**Found by** a model that tested the operator's tools.

**Symptom.** With such an indexer as the only key in `history_keys`, and no `archive_limit_bytes`, validators pruned. Another payer's resubmission
got `outcome_unknown`, and its slot 410.

**Cause.** The indexer acknowledged records that its filter had discarded.

**Fix.** It sends `AcknowledgeFilteredRecords`. That position bounds pruning like any other, but a validator without an explicit limit also needs one
consumer that is not filtered. Sending nothing was rejected: beside an exporter, that key would stop pruning for good.

Release 0.3.0 closes the connection on the new request, and prunes without any consumer, so it gets the old one. Only its `Slots` response to the probe
selects that. A rejection must not, since a current validator with a full disk rejects the probe too.

**Tests.** `filtered_indexer_claims_to_store_whole_records_only_to_release_0_3` and `filtered_consumer_keeps_its_unread_records_and_alone_permits_no_pruning`.

With real processes, no validator pruned under the finder's load, and the payer got its certificate. With an exporter added to one validator, that one pruned.

**Model.** `quorumpay_model::pruning` has no consumers. It lets a validator prune any covered record, and consumers only restrict that, so its results hold for both rules.
The simulator has no consumers either. The second test covers the rule in virtual time.

**Cost.** A validator whose only consumer is filtered fills its disk, like one without any. So the finder's script no longer finishes its load. A new request, and a probe every 2 s for each source. An inactive validator of release 0.3.0 disconnects a filtered indexer at each
acknowledgment. A filtered indexer of release 0.3.0 cannot be told from a whole one, and permits pruning until it is upgraded.

**Open.** `known_issue_filtered_indexer_of_release_0_3_permits_pruning`. Whole consumers could send a third kind of acknowledgment, so that the old one counts as filtered. That was not built.
It would stop pruning beside every exporter and indexer of 0.3.0, until their upgrade or a full disk.
