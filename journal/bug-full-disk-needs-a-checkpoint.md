# A disk that fills without checkpoints stays full (open)

**Found by** a model that tested the promises, on real processes. 0.3.0 has it too.

**How it shows.** A relay is down while payments continue. Its validator stores no checkpoint, prunes nothing, and reaches `min_free_bytes`. It stays full after the relay
has returned. If checkpoints have stopped everywhere, all validators fill together, and payments stop. Nothing is lost, and more space ends it.

**Cause.** Pruning needs two stored checkpoints that cover a record, and a full validator neither computes, downloads nor installs one.

**No fix was tried.** By reading, it needs all of these:

- A full validator applies the records of a cut, without letting other records take the remaining space.
- Votes stop while a checkpoint still fits. The reserve does not suffice: a checkpoint of 40 million accounts takes 1.6 GB, and `min_free_bytes` is 256 MiB.
- Pruning accepts the newest checkpoint, because a network without votes certifies no second one. That changes a rule of [the pruning model](pruning.md).

**Expected failure.** `known_issue_disk_that_fills_without_checkpoints_stays_full`.
