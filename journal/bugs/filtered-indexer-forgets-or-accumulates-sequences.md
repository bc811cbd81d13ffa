# A partition dropped late credits, and an indexer with `accounts` grew without a bound

**Found by** a model that tested release 0.5.0. The late credits were a known issue.

**Symptom.** With `accounts` and a retention, the snapshot grew by 4 bytes for every expired payment. A partition did not grow, but never indexed a credit that arrived after 64 later transfers of its sender, one of which had expired.

**Cause.** For a sender outside the filter, a sequence that the filter had dropped looked like one that had not arrived. The first kind of store kept all of those, and the second none.

**Fix.** The indexer verifies the dropped transfers anyway, so it now removes them from their sender's list. What remains has really not arrived. The list is in the existing field, with a last range up to `u64::MAX`.

**Wrong guesses.** Treating `accounts` like a partition ends the growth, and extends the loss to it. Counting a dropped transfer as expired makes every checkpoint look stale.

**Test.** `filtered_store_indexes_a_late_credit_once_and_lists_no_dropped_sequence`.

**Cost.** With a filter and a retention, a table lookup for each foreign transfer, and one tree node for each foreign sender that has paid the indexer's accounts. Only the snapshot stores the dropped sequences,
so a restart leaves ranges for those since then. A partition therefore keeps 256 ranges for each sender. The ranges that 0.5.0 has stored stay.
