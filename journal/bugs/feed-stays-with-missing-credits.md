# A feed stayed without credits that another indexer had

**Symptom.** Models that tested release 0.5.0 found two forms. A reader never left an indexer with a gap. And a feed from `oldest`, whose first indexer was down at its start, skipped what the second had expired, without a notice.

**Cause.** Only `is_current` caused a change of indexer, and nothing reported the expired credits.

**Fix.** `has_missing_credits` causes a change, with a backoff from 1 s to 5 minutes. A first event reports expired credits. If that indexer is not the first, the reader marks its cursor, reports missing credits, and reads
the first from `oldest` when it answers. Holding the cursor's time at 0, as a gap does, would make every change between two indexers with a retention fail with 410. Refusing to start would let one dead indexer stop a new feed.

**Test.** `missing_credits_are_sought_at_the_other_indexer_at_growing_intervals` and `start_after_expired_credits_is_repeated_at_the_first_indexer_across_a_restart`.

**Cost.** While credits are missing, a silent indexer delays the feed by a timeout at each attempt. A marked cursor is valid only in a reader.
