# A snapshot's header could allocate 2^32 accounts

Found by the fuzzer, which then [skipped such inputs](../fuzzing.md). A model that read the journal listed it.

The loader sized the account table from the header before it read any account. A wrong count under a valid checksum, which only a faulty
writer or an edited file gives, could exhaust the memory instead of giving an error.

A snapshot has 32 bytes of address for each account beyond the genesis. The loader now takes the size of the snapshot's files, and refuses
a count that they cannot hold. The fuzz target no longer skips any count. The header's other counters allocate nothing.

`account_count_beyond_the_size_of_the_snapshot_is_an_error_before_any_allocation` shows it. The cost is one `stat` for each file of the base.

## That bound prevented a recovery

**Found by** a model that tested the promises, on real processes.

**Symptom.** With a missing or short `snapshot.base.N`, each start exited after the standby, instead of recovering.

**Cause.** The remaining files could not hold the header's count. The loader failed before the reader had reached the lost part, and only the reader's errors count as a data loss.

**Fix.** After an error of the loader, the start reads the rest of the snapshot, and an error of that read takes precedence. A start with intact files does no more work.

**Test.** `missing_or_short_snapshot_base_leads_to_a_recovery`.
