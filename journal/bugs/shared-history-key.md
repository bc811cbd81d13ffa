# Two consumers with one key lost history

**Found by** a model that tested the operator's tools, on real processes. 0.3.0 has it too.

**Symptom.** An exporter and an indexer, or two indexers, use one key in `history_keys`. One stops for 20 s, and the validator prunes what it lacks: an export had 1,315 of 3,230 transfers.

**Cause.** A validator kept one position for each key, and each acknowledgment overwrote it.

**Fix.** One process never returns to an earlier connection. So the validator counts the connections of a key whose acknowledgments alternate, and logs an error if there are several.
The position then advances only when that many have acknowledged, to their minimum. A connection's last run of acknowledgments is no evidence, because it can arrive after a reconnection.

**Tests.** `stopped_process_keeps_its_records_while_another_with_its_key_advances`, and the others in `crates/validator/src/consumer_position.rs`.

**Open.** The validator needs up to three acknowledgments of each process, and forgets the count when it restarts: `known_issue_restart_forgets_a_stopped_process_that_shares_a_key`.
The finder's script stops an exporter 4 s after the start, and a model that reviewed the fix still saw it fail in 1 of 2 runs. With a stop after 12 s, it passed.
Before those acknowledgments, the validator receives the same requests as from one consumer. A stored count would not cover that time either, and an operator could not retire a process by a restart.

**Rejected.** A lock on the key file misses a copied key, and refuses two exporters that read different validators. A position for each connection would stop pruning for ever after a reconnection.

**Cost.** After one of the processes is retired, pruning waits until the validator restarts.

[history-store-identity.md](../history-store-identity.md) replaces this mechanism.
