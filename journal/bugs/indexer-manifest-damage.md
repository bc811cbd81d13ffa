# One flipped bit or missing file made an indexer's feeds silently incomplete

**Found by** a model that tested the operator's tools.

**Symptom.** After a flipped bit in a keyspace's manifest, or without its `current` file, a ready indexer served 20 of 121 payments and no gap. With an empty
sealed journal, it started and answered 500.

**Cause.** lsm-tree 3.1.14 never compares a manifest with its checksum, and deletes unlisted tables. fjall deletes a keyspace without `current`, which the indexer
then created empty. The start checked only the records after the indexes' checkpoint.

**Fix.** Before a database opens, each manifest is verified and the keyspaces are counted. Damaged indexes are rebuilt, and a damaged log is refused. Requiring
`current` in every directory was rejected, since a crash in a migration leaves one without it. A log of an earlier release is checked by the names of its keyspaces, after it opens.

A sealed journal must have a commit. The last record, and the one before each journal's first, must be whole: a keyspace that loses a journal
loses its last writes to it. Reading every header would make a start as slow as the log is long.

**Tests.** `indexes_with_a_damaged_keyspace_are_rebuilt`, `log_with_a_damaged_keyspace_is_refused_at_every_start` and
`sealed_journal_that_is_short_empty_or_missing_is_refused`.

**Cost.** A start reads each manifest, and one record for each journal. The indexer depends on two more formats of fjall 3.

The [loss of the oldest journal](indexer-oldest-journal.md) was fixed later.
