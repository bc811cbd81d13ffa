# A faulty source could fill an indexer's disk with record ids

**Found by** a model that tested the indexer, by reading.

**Symptom.** Every subset of a certified batch is a valid record with its own id. In a test, a batch of 8 transfers left 255 ids in the log.

**Cause.** The log stored the id of every redundant record, so that no other source is asked for it.

**Fix.** It stores at most one id of a redundant subset for each transfer that it has added since the start. The id of a whole batch is always stored.

The relay's rate limit for duplicates was rejected. It only slows the growth, and would hold an honest source whose records have expired here to 128 KiB/s.

**Test.** `subsets_of_a_batch_add_at_most_one_id_for_each_transfer`.

**Cost.** Once a faulty source has used the budget, a redundant subset can be downloaded from each source that lists it.

**Open.** An indexer with `accounts` keeps no slots of other accounts, so it cannot tell their redundant records from new ones. With a limit on those ids,
a faulty source could make it download ordinary records from every source: `known_issue_subsets_outside_the_filter_add_unlimited_ids`.
