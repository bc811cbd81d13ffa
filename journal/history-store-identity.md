# An acknowledgment identifies its store

**Problem.** A validator prunes what the keys in `history_keys` acknowledge, and an acknowledgment was only a position. Any directory behind the key
could send one: an empty mount point, an outdated copy, or the store of a second process. Release 0.4.0 guessed at each case from outside: a list of mount points beside the key,
a marker beside the indexer's log, and a count of alternating connections. Each guess had a known hole.

**Evidence.** Four validators on one machine, with an exporter of validator 0. After a start on an empty directory, the real export had 10 of 64 transfers. With a second exporter on the same key, it had 14 of 66.

**Cause.** `run` created stores, so an absent volume looked like a first start. The earlier proofs that no fix exists all assumed that.

**Decision.** Only `init` creates a store, with a random id. Store and validator advance a version together at each acknowledgment, and the validator keeps it in a file.
The client first presents its stored version, and advances only if that is accepted. So an outdated copy never gets a higher counter, and a higher counter than expected can only mean that
the validator was rolled back. That is accepted without an operator. An indexer has one version for each source, so a source's absence changes nothing.

| option | why not |
| --- | --- |
| A store id alone | It accepts every copy |
| An id and a start counter | A copy passes the original by restarting, as systemd does for a failing service |
| A random token for each start, and a list of the recent ones in the request | It accepts a snapshot from the process's current run, which is the usual backup. A validator that misses more starts than the list holds refuses the right store |
| The validator stores the position, and refuses a lower one | A copy catches up and passes it, and a rebuilt archive changes the positions |
| One request, with the previous and the next version | A retry carries a later position under a version that a copy already has |
| Adoption as a flag | Two adopted stores replace each other for ever. A time orders them |
| The validator replies after its sync | Only pruning needs the version to be durable, and the maintenance thread does both. The connection needs no I/O |

The first adoption of a store without an id replaces nothing. Otherwise the upgrade of two stores with one key would silently drop one.

The list of mount points also protected the Parquet directory, which sends no acknowledgment. The log now records that it has Parquet files, and then refuses an empty location.
An outdated copy was safe already: it is refused if it lacks an expired record, and otherwise completed.

**Wrong guess.** At first no pruning preceded the file's creation. Two existing tests then failed: an operator lists an exporter because the disk is full, and only pruning makes room.
So in that one case the validator prunes first.

**Cost.** One more request and one small synced write on each side, for each segment, or every 2 s for an indexer at a source that lists it. An idle indexer writes nothing. Every older store needs one `init --adopt`.

**Limits.** A validator without the file binds the first store that it sees. A validator that crashes before its next write, or is rolled back, can accept a copy that lacks no pruned record, and later the original.
A delayed S3 write of an earlier version, or two processes on one location, can leave a version that is refused until `--adopt`. That stops pruning and loses nothing.

**Tests.** `every_accepted_store_has_each_acknowledged_record_in_all_interleavings` runs all 1,953,125 schedules of nine actions for a store and its copy.
`restarted_validator_refuses_a_second_store_and_an_outdated_copy_until_an_adoption` and `pruning_waits_for_a_listed_indexer` use real processes.
