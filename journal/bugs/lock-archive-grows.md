# The lock archive grew for ever

A limit in [the entry on permanent locks](../permanent-locks.md), listed by a model that read the journal. Each transfer that stayed locked
for 5 s remained on disk after its slot had settled, so outages and attacks slowly filled every disk. Each restarted relay listed all of them.

## Cause

Nothing pruned that archive. Pruning a prefix alone would not do: one equivocation keeps its entries for ever.

## Fix

Once the older segments have over twice as many entries as the open slots can refer to, `LockCompactor` copies those of open slots to the end.
A worker reads them, and the state thread appends them unless the slot has changed meanwhile. The segments are deleted after the next
snapshot, so a restart never refers to one. Segments now have the size of the record archive's, instead of 4 GiB.

Two readers relied on the archive being whole:

- An older snapshot beside a newer archive could refer to deleted entries. The archive's start stores the lock count of the snapshot
  that permitted the deletion, and a start refuses a snapshot with a lower one.
- A backup held only the last segment open. It now holds all segments of this archive, which therefore grow with it.

`validator/lock_archive.rs` has a test for the bound and for each reader. Without the compaction, its 210 settled locks leave 52,542 bytes,
and with it under 10,000.

## Cost

At most one copied entry for each deleted one. An open slot whose entry is damaged stops the compaction until that is repaired.

## Open

A recovery still verifies the lock of every account that has ever equivocated without settling: `known_issue_recovery_reads_every_earlier_equivocation`.
No reporter can know that such a slot has no withheld certificate with the forgotten vote, so none may omit it.

**After a review on real processes,** which lost no lock: two readers still took the pruning of the lock archive for damage. `validator check` asked for a recovery in 2 of
about 13,000 runs, and lists of locks counted read errors. Tests: `unverified_reader_opens_when_a_segment_is_pruned_at_any_step` and `pruned_entry_is_no_read_error`.
