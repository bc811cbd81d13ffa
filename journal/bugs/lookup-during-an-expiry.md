# A lookup that overlapped the retention reported a corrupt store

**Found by** a model that tested the operator's tools.

**Symptom.** 48 connections looked up the oldest transfer of an indexer with `retention_s`. In 3 of 4 runs of 30 s, some got 500, and the log said "the store is corrupt".

**Cause.** A lookup is two queries, so that the client is charged between them. Only the first held the lock on the log's start, and the record could expire before the second.

**Fix.** The second takes that lock too, and answers 410 if the record has expired. That discloses nothing: the first has already found that the caller may see the transfer.

**Test.** `transfer_that_expires_after_its_lookup_is_no_corruption`. The finder's script got no 500 in 3 runs.

**Where else.** Feeds, histories, counts and resubmissions hold the lock. Comparisons run in the retention's task, and the retention waits for the Parquet writer.

**Cost.** An expiry also waits for the lookups that are reading a transfer.
