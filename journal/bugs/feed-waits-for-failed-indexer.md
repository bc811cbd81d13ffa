# Feeds waited for a failed indexer, or failed with one partition

**Symptom.** Models that tested release 0.5.0 found five forms, which the table lists.

| form | cause | fix |
| --- | --- | --- |
| Events of an unknown name held a feed for good | They overflowed the SDK's buffer, which is no failure, and restarted Rust's timeout | Both drop them first |
| A Rust feed that is read under a timeout never left a silent indexer | Each cancellation restarted its timers | The read persists between calls, also in `FeedReader` |
| A feed of 100,000 addresses waited 14 minutes for a silent indexer | An upload shows no progress, so its timeout was that of 64 kbit/s | Small requests probe the indexer meanwhile |
| One partition's outage ended a Python or TypeScript feed | Each error ended the host's loop | The core continues while a partition works, unless the request is refused |
| A repeated Python loop from `latest` skipped payments | Each loop started anew | It repeats the first event, and continues from its cursor |

**Test.** `feed_with_cancelled_reads_leaves_a_malformed_cursor_unknown_events_and_silence` and `reader_leaves_a_silent_indexer_although_each_read_is_cancelled`. In Python, `test_feed_leaves_an_indexer_that_sends_unknown_events`,
`test_large_feed_leaves_a_silent_indexer`, `test_feed_continues_while_one_partition_is_down` and `test_repeated_loop_from_latest_skips_no_payment`.

**Cost.** One request per second while a stream takes over 1 s to open. Python and TypeScript show a partition's outage only as `is_current` being false.
