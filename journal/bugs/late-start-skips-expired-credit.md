# A return to the first indexer skipped a payment that had expired there

**Found by** a model that tested [the fix for a late start](feed-stays-with-missing-credits.md), which caused it.

**Symptom.** `webhooks` started at its second indexer, and was then stopped for longer than the first one's retention. A payment of that time was never delivered, although the second indexer had it.

**Cause.** A marked cursor made the first indexer start from `oldest`, which is never refused.

**Fix.** After it has opened that stream, the reader also presents its cursor. A refusal counts as the indexer's failure. The opposite order would miss a credit that expires between the two requests.

**Test.** `start_after_expired_credits_is_repeated_at_the_first_indexer_across_a_restart`.

**Cost.** One more short stream for such a return.
