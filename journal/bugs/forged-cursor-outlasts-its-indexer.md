# One forged cursor made honest indexers skip payments

**Symptom.** A model that tested release 0.5.0 gave `webhooks` one event whose cursor claimed the year 2100. At a later change between two honest indexers, five payments were skipped. A malformed cursor stopped the feed for good.

**Cause.** Readers stored any text, and indexers copied a cursor's time into all their own as a minimum.

**Fix.** A verified reader rejects a cursor that does not decode. Every reader keeps the time between that of its previous cursor and the present. Rejecting a time in the future was the first idea, but a reader whose clock
is behind would then refuse every honest indexer. An indexer takes a time beyond its clocks as 0, which heals stored cursors.

**Test.** `cursor_time_neither_falls_nor_passes_the_present`, `foreign_cursor_skips_only_what_was_confirmed_by_the_clocks_of_the_validators` and
`feed_with_cancelled_reads_leaves_a_malformed_cursor_unknown_events_and_silence`.

**Cost.** Readers know the cursor's format. One whose clock is behind gets more repeats at a change of indexer.
