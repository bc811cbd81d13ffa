# One bad object or source stopped an exporter or an indexer

Models that read the libraries' source and tested the indexer found these. In most, a permanent error was retried while unrelated work waited.

| trigger | fix | test |
| --- | --- | --- |
| The last segment's header is damaged or unreadable | The exporter continues after the last readable one, under the next free number | `exporter_repeats_the_records_of_a_damaged_last_segment`, `unreadable_last_segment_stops_neither_the_exporter_nor_the_indexer` |
| The store refuses checkpoints | Checkpoints have their own connection and retries | `refused_checkpoint_stops_no_record_and_is_completed_after_its_validator_drops_it` |
| A checkpoint's upload outlasts its life at the validator | It is downloaded first, and kept until it is uploaded | The same |
| The validator cannot read a record | Earlier records are stored. After 10 minutes for a repair, it becomes a discontinuity | `record_beyond_repair_becomes_a_discontinuity` |
| A segment is empty | It counts as corrupt | `empty_or_absent_segment_is_skipped_and_read_after_its_repair` |
| An export is unreachable or silent | Each has its own task, which is awaited for 10 s without progress | `silent_export_blocks_neither_another_nor_the_sources` |
| A former source has claimed an impossible checkpoint | Its claim and its cursor are dropped | `claim_of_a_removed_source_is_ignored` |
| The source of a checkpoint is slow | Each chunk is hedged | `sources_that_withhold_chunks_do_not_delay_the_comparison` |
| A compaction drops the last deletion of a keyspace, and fjall then deletes no journal | Each deletion is followed by a write that stays | `tables_keep_the_sequence_number_of_a_deletion_after_its_compaction` |

The last row did not show in a run of 12 million transfers. Its test forces the compaction, and checks the condition on which fjall keeps the journals.

Cost: an exporter needs a second connection, and temporary space for one checkpoint. A new indexer with an unreachable export delivers its old payments after the new ones.

## One checkpoint blocked all later ones

A model that reviewed the fix found this regression. A bucket refused to replace objects, and one certificate's upload failed for 5 s. No checkpoint
followed in 40 s, because the kept one was retried for ever, each time from chunk 0. An upload now continues at its next chunk, and a newer checkpoint
replaces one that has made no progress for 10 minutes. Replacing it at once would leave an incomplete directory after each short outage.

Test: `refused_checkpoint_repeats_no_chunk_and_is_replaced_by_the_next_one`. Cost: the chunks of a replaced checkpoint stay in the store.
