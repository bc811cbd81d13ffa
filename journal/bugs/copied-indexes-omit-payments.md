# A copy of a running indexer omitted payments

**Found by** a model that tested the operator's tools.

**Symptom.** After a slow `tar` of a running indexer's `data`, and the documented deletion of `synced_end`, 7 of 16 copies became ready without some entries.
One feed had 1,894 of 1,985 credits, with `is_current` and no gap.

**Cause.** A flush writes four tables, and then one checkpoint in the journal. The copy had a table's manifest from before a flush and the checkpoint from after it, so the replay skipped those records.

**Fix.** Each flush also writes the number of its last record into each table, in the same atomic run. The replay starts at the lowest of these and the checkpoint.
In the opposite order of copying, a table covers records that the log lacks. The start refuses that, as it does for such a checkpoint, and says to delete `indexes`.

Rebuilding the indexes whenever `synced_end` is absent was rejected, because such a copy can also start with that file.

**Test.** `copy_with_a_table_from_another_flush_is_completed_or_refused`, for each table and both orders. The finder's script then gave 6 of 6 complete copies.

**Where else.** The log's commits go through its journals, and a start checks the record before each journal. A copy during a journal's rotation was not run.

**Cost.** One entry in each table for each flush, and four reads at a start. Indexes of earlier releases are rebuilt anyway.

## With `retention_s`

A model that reviewed the fix found the same mistake in the log, also in 0.3.0. An expiry writes the new start into a table, and then deletes the records through the journal.
A copy with the old table and the new journal was ready, and counted 436 to 451 of 466 credits in 5 of 10 runs. Four others answered 500.

The counts of the deleted records are lost in such a copy, so a start refuses a log whose deletions pass its start: `log_with_deletions_beyond_its_start_is_refused`.
