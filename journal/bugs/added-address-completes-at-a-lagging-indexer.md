# An added address was completed at an indexer that lacked its payment

**Found by** a model that tested webhooks with two indexers.

**Symptom.** One history request to the first indexer failed. The second had been cut off for under 10 s, or followed a lagging source, so it was current without the payment. The address was stored as complete, and the payment was never delivered.

**Cause.** The counts were compared only among the indexers that had answered, and "current" does not mean that an indexer has reached the feed's cursor. The check of a start with `latest` had the same mistake.

**Fix.** An indexer's count stands alone only if it follows a quorum, and was current 11 s after the start of the process, so that it has reached the archives' ends since. Otherwise every indexer must have been read.

| rejected | why |
| --- | --- |
| Always wait for every indexer | With one that is down for good, each restart would repeat the history of every added address. |
| Compare a cursor's complete time with the start | That was built first. The time is that of the newest record, so on a quiet network it never passed the start. |
| The validators' count | Webhooks need no connection to the validators or a gateway. |

**Test.** `added_address_is_complete_only_at_an_indexer_that_has_caught_up`.

**Cost.** An added address's history is read twice: at two indexers, or again once the first has caught up. If one is down, a start with `latest` waits 11 s, or needs `init` if no other follows a quorum.

**Limit.** An indexer with few sources passes for one that follows a quorum if its log is empty, or once it has compared that with a checkpoint.
