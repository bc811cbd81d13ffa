# The verified history of a busy account never ended, or failed at the retention

**Symptom.** A model that tested release 0.5.0 read a busy account from two indexers with a retention. The loop alternated between them for ever. With `accept_missing_history`, it failed when the retention reached the page being read.

**Cause.** Failures were counted for each call, and each new listing returned a new payment first. An expired cursor counted as a failure.

**Fix.** The reader keeps the count. With an accepted gap, `not_retained` ends the listing, and a new gap must cover the rest; `wallet history` does the same. A stated gap is still not refused before the first page,
because a program may need only the newest entries.

**Test.** `history_fails_once_each_indexer_has_failed_after_a_page` and `accepted_gap_covers_a_page_that_expires_during_the_listing`.

**Cost.** One more request in the second case.
