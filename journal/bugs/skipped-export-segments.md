# An indexer skipped exported payments

A model that read the code suspected it, and one that tested the indexer showed it: 0 of 10 credits, which a new indexer found in the same export.

The cursor of an export was one segment number. It moved past unread segments whenever the sources had no new omission, even with a gap. It
also moved past corrupt and absent segments, and it outlived an export that was created anew at its location.

Nothing is skipped unread any more. Each export has a task that reads every unread header each 30 s. It stores the set of read numbers, so
a failed segment is tried again, and the end of the highest one, which tells a new export from the old. Keeping the skip for complete stores was
considered, but "complete" rests on the sources' claims, which can be false. The sources' own cursors carry a chain hash, and were right.

Tests: `empty_or_absent_segment_is_skipped_and_read_after_its_repair`, `export_that_is_created_anew_is_read_from_its_start` and
`indexer_agrees_with_the_reference`.

Cost: one ranged read for each segment, and its download if it has a record id that the indexer lacks. The first start after the upgrade reads
each export from segment 0. With a retention, that downloads the expired segments once, and indexes nothing twice.
