# An added address got the credits of only one indexer

**Found by** a model that tested [the fix for short histories](added-address-accepts-a-short-history.md).

**Symptom.** Two indexers lacked different deposits of an added address, and only those of one got a webhook. While one indexer was down, nothing was read from the other, and a deposit expired there.
An endpoint of 0.5.0 with `start = "latest"` delivered only an added address's payments since the upgrade.

**Cause.** The backfill chose one indexer by the size of its gap, and waited for all to answer first. An outbox without a start time took the present.

**Fix.** Every current indexer is read at once, in the order of their gaps, until one has had every credit or none is left. An address that waits for an indexer returns in the next round, and holds none of the 16 slots.
An outbox of 0.5.0 takes the creation time of its file, or 0 if the file system lacks that or the file is a copy with an older modification time.

**Rejected.** Stopping once the union reaches the highest count: a credit that arrives during the read makes up for an absent one.

**Tests.** `added_address_gets_the_credits_of_each_indexer_with_a_gap`, `outbox_of_release_0_5_starts_no_later_than_its_creation`. The first replaces the unit test of the removed choice.

**Limits.** An outbox of 0.5.0 lists no addresses, so one that is added in the upgrade's own restart counts as complete. Reading all histories then would repeat every webhook since the endpoint's start.
A copy that 0.5.0 has since written to starts at the time of the copy.
