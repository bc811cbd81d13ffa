# The steps for a restored log omitted the indexes

**Found by** a model that reviewed [the marker of the log](earlier-log-on-the-mount-point.md).

**Symptom.** After a restore of `data/log` and the documented deletion of `log_created`, the start failed again, and asked for the deletion of `indexes`.

**Cause.** Flushed indexes cover records that the copy lacks. The earlier test stored too few payments for a flush.

**Fix.** The first error and docs/reference/indexer.md name both.

**Test.** `refusal_of_a_restored_log_names_each_file_to_delete`.

**Cost.** None.

[history-store-identity.md](../history-store-identity.md) replaces this mechanism.
