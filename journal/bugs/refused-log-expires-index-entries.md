# A refused log could expire another log's index entries

**Found by** a model that reviewed [the marker of the log](earlier-log-on-the-mount-point.md).

**Symptom.** It was found in the code, and has shown only in a unit test. With a wrong log that had expired more records than the right one, a compaction during the refused start would drop the index entries of retained payments.

**Cause.** Opening a log set the compaction filter that it shares with the indexes, before the checks that the two belong together.

**Fix.** The start deletes expired records, and so sets the filter, after those checks. Opening the indexes after the check of the marker would not do, because the check of their position needs them open.

**Test.** `log_drops_no_index_entry_before_it_is_accepted`.

**Cost.** A compaction at the very start can keep expired entries until the next one.
