# An indexer accepted an earlier log on its mount point

**Found by** a model that reviewed [the check for an absent log](unmounted-indexer-log.md).

**Symptom.** An earlier start had left a log below the volume of `data/log`. A start without the volume used that log, and the validators pruned. With the volume back, a feed had 20 of 40 credits.

**Cause.** `log_created` was empty, so any log passed the check.

**Fix.** Each start stores a random id of the log and a count of its starts, first in the log and then in `log_created`. The next one refuses another id or a lower count.
An id alone would accept the original of a log that was copied to its volume. The indexes' position would not do, since it is stored only at a flush.

**Tests.** `earlier_log_on_the_mount_point_is_refused`, `copy_of_the_log_from_before_the_last_start_needs_the_deletion_of_the_marker` and
`log_is_accepted_with_an_outdated_or_damaged_marker`.

**Cost.** Restoring only `data/log` from before the last start takes the deletion of `log_created` and of `indexes`.

## The first start after an upgrade

**Found by** a model that read the rebuild of the indexes, and shown on real processes.

**Symptom.** 0.3.0 had flushed its indexes after 20 records. The first start of 0.4.0 accepted a copy of the log with 10.

**Cause.** Earlier releases write no marker. Their indexes' checkpoint does identify the log, but the upgrade deleted those indexes before it compared the two.

**Fix.** A start without a marker compares the checkpoint of intact old indexes with the log before it deletes them. Damaged indexes are rebuilt as before.

**Test.** `first_start_refuses_a_log_that_lacks_the_records_of_flushed_old_indexes`.

**Cost.** That start opens the old indexes once.

**Open.** A log that has every flushed record is accepted, and so is any log before the first flush, which by default follows 1,048,576 payments:
`known_issue_first_start_after_an_upgrade_accepts_an_earlier_log`. 0.3.0 stores nothing else about a log's contents outside it.

**Failed attempt.** A first start refused a log whose journal was modified before that of the indexes, since each start of 0.3.0 writes the log last. The expected failure's assertion
then held. But an intact store was refused after a copy that had written `log` first: `old_store_opens_after_a_copy_that_has_written_the_log_before_the_indexes`.

[history-store-identity.md](../history-store-identity.md) replaces this mechanism.
