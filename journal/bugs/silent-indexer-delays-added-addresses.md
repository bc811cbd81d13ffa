# A silent indexer delayed each added address

**Found by** a model that tested webhooks.

**Symptom.** With a paused second indexer, 64 added addresses took 20 s to get their earlier payments. The check of a start with `latest` had the same rate, which is about nine hours for 100,000 addresses.

**Cause.** Each address waited 5 s for that indexer's count, 16 at a time.

**Fix.** After a failure that has taken 3 s, an indexer is skipped for 15 s. A quick refusal may concern one address, so it skips nothing.

**Test.** `silent_indexer_is_not_awaited_for_each_added_address` counts the requests.

**Cost.** A sole indexer that has stalled once delays the earlier payments by 15 s.
