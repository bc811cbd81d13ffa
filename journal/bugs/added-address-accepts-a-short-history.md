# An added address got only the payments of a short history

**Found by** a model that tested [the fix for added addresses](webhooks-skip-payments-at-a-start.md).

**Symptom.** An address was added while the indexer with the whole history restarted. The other had expired its deposit, which got no webhook. The same happened if both had a gap, and the first had the larger one.

**Cause.** The reader accepted any gap once each indexer that had answered stated one, and the outbox then marked the address as complete.

**Fix.** It accepts absent credits only once every indexer is current, and reads from those that lack the fewest.

**Test.** `gap_is_accepted_only_if_no_indexer_may_have_a_smaller_one`.

**Cost.** While one indexer is down and the others lack credits of an added address, its earlier payments wait. 16 such addresses delay the other added ones. The feed continues.
