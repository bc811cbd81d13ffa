# An indexer or exporter that stored nothing was ready

Models that tested the indexer and checked clients' records found both.

An indexer with a stalled disk answered 200 after 40 s, with none of about 600 transfers. Its readiness changed only when an attempt at a source ended, and none
ended. A timer now recomputes it, and takes no lock that is held during a write. Test: `indexer_whose_store_operations_hang_is_not_ready`.

An exporter whose store refused every segment was ready in 90 of 90 samples, because each new connection made it ready. Downloads and uploads, of records and of
checkpoints, now each keep their failure until they succeed. An upload that hangs counts as failed after 30 s. Tests:
`exporter_is_not_ready_from_a_failed_upload_until_it_stores_a_segment` and `stalled_upload_is_not_ready_although_downloads_succeed`.

Cost: below 9 Mbit/s, an exporter is unready during part of a full segment's upload.
