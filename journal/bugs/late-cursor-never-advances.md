# A late cursor never advanced, and the feed stopped

**Found by** a model that tested [the fix for a gap after a late start](late-start-skips-a-gap.md), which caused it. No release has it.

**Symptom.** The first indexer was down at the first start of webhooks, and the second had expired credits. After the first had returned, every restart repeated all payments. After the retention, a restart got 410 from both indexers, and delivered nothing more.
That needed a first indexer with fewer sources than a quorum, or one with a permanent gap.

**Cause.** The reader stored only the second indexer's cursor until the first was complete up to the same time, which such an indexer never is. Its position at the first indexer was only in memory.

**First fix.** The reader took the first indexer's cursor if that had the time 0, and the stream looked caught up. That left the permanent gap, and guessed the end of a stream from a heartbeat.

**Fix.** A late cursor has both parts, and each indexer advances its own. So the state may last for ever, and the guess is deleted, with the rule that suspended repairs.
A failure of the first indexer no longer drops its part. Only after a 410 does the reader try `oldest`, with the check of the other part.
The first version did so after any failure, and a model that tested it got the whole history again in 2 of 5 pauses of that indexer.

| rejected | why |
| --- | --- |
| Start from `oldest` only at the first indexer | It needs no late state at all, but no feed starts while that indexer is down. |
| One ordinary cursor, and a replay of the first indexer up to it | An early credit that fills the first indexer's gap after the replay is skipped silently, if the reader is at the second then. |
| The first indexer's position with the second's time in one cursor | A second indexer that is never complete needs its own position too. |

**Tests.** `late_feed_resumes_at_a_first_indexer_with_a_permanent_gap_or_without_a_complete_time` and `late_feed_starts_from_oldest_again_if_the_cursor_of_the_first_indexer_has_expired`.

**Cost.** The cursor is twice as long in that state. `has_missing_credits` is false while the first indexer catches up, as at any start from `oldest`.
