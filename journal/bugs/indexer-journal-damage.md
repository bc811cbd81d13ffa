# The indexer confused damage, torn writes and deleted files

| found by a model that | how it showed | cause |
| --- | --- | --- |
| tested the indexer | One flipped bit left 81 of 183 credits, without an error or a gap | fjall truncates any journal at the first entry that it cannot parse |
| checked the promises | After a power loss with one unwritten sector, no start succeeded | fjall refuses a wrong checksum, also in an unsynced commit |
| tested the operator's tools | With its files deleted, an indexer acknowledged payments, and all validators pruned them | Writes to unlinked files succeed |

The first two need the same fact: how far the log was synced. The contents of a journal cannot tell, because a power loss can leave a
valid commit after a torn one. So "refuse damage before a valid commit" was rejected. Each commit now writes its end to `log/synced_end`
before any response shows it. A start parses the journals before fjall does. It refuses damage in a sealed journal or before that end,
and cuts a torn tail after it. After the replay it refuses a log that is shorter, or has a hole. The indexes' journal is always cut,
since the log rebuilds them. The first version of this fix checked only the framing, and so left the second row open. It also recognized the last synced
commit by the log's chain hash. The tenth torn write refuted that: a source's cursor in the torn tail had the same hash, and the start was refused.
Each commit now has a tag of its own.

Each commit, and a timer, also check that the log's directory still has the files in use. The exporter had the same mistake in another
form: its library created a vanished directory again. It now fails instead.

Tests: those of `crates/indexer/tests/indexer/damage.rs`, and `exporter_whose_directory_disappears_acknowledges_nothing_more`.

Cost: a second `fdatasync` and a directory listing for each commit, and a second read of the journals at a start; none was timed. A damaged
store stops the indexer. The parser knows fjall's journal format, so those tests must pass after its upgrade.

## The first start after an upgrade

A model that reviewed the fix flipped one bit in a store of release 0.3.0, which has no synced end. The start cut all 10 credits, and was ready.
The contents do tell one thing: a commit of records is synced before the next commit is written. So without a synced end, a start now refuses a journal in
which such a commit begins at or after the damaged one, and an intact commit follows it. Damage with no such pair after it looks like a torn write, and
was left to fjall, which could drop the last commit of records. [The operator now decides](../indexer-unconfirmed-tail.md).

No rule can separate the two. A power loss before the sync can leave any bytes in that commit, including those that later damage leaves, and earlier releases
record the sync nowhere else. Refusing both would refuse an intact store after a power loss, whose cursors must stay valid.

Test: `damage_before_an_intact_commit_is_refused_without_a_synced_end`.

**Cost: a copy of a running indexer is refused.** A model that tested the operator's tools showed that `tar` reads `synced_end`
after the journal, so the copy names a commit that it lacks. Release 0.3.0 opened such a copy. Its files equal those of a log that
has lost synced commits, so no check can accept one and refuse the other. The error names the remedy, deleting `synced_end`,
after which each damaged copy served a complete feed.
