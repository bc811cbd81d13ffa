# By default, validators deleted the only copies of history

**Found by** a model that read the documents, and shown by one that checked clients' records.

**Symptom.** Without an exporter, records went once the archives took half of their volume, and on a nearly full disk also those that a listed exporter lacked.
A payer whose reply was lost then got `outcome_unknown` for ever.

**Cause.** The design preferred votes to history without the operator's consent.

**Fix.** Unless `archive_limit_bytes` is set, only records that all `history_keys` have acknowledged are deleted. The existing alert fires at a quarter of the volume, and
the log and `/ready` name both remedies. Two more changes make these work on a disk that is already full: the validator writes the snapshot that pruning waits for,
and it prunes below twice `min_free_bytes` even if the archives are small beside that.

**Tests.** `by_default_a_full_disk_keeps_all_records_until_a_consumer_acknowledges_them` and `explicit_limit_frees_a_disk_that_unacknowledged_records_have_filled`.
An explicit limit still deletes the only copies, as it must: `known_issue_explicit_limit_deletes_the_only_copies_of_a_certificate`.
Certificates grow without bound, and nobody can recompute their signatures, so no rule keeps them all within a fixed size. The only other choice at the limit is to stop
voting, which is what omitting the setting does. The payer's `outcome_unknown` is true, and its wallet never repeats the payment.

**Cost.** Availability. A validator with neither setting, or with a stopped exporter, fills its disk and stops voting. Equal validators do so together.

## Found in a review of the fix

A model that reviewed the storage fixes showed this on real processes.

**Symptom.** With no free block on the archive volume, setting `archive_limit_bytes` and restarting freed nothing.

**Cause.** The start replayed the records into the smaller segments of the new limit, which need more blocks. Entries stayed buffered, so no snapshot finished, and pruning needs one.

**Fix.** A replay divides the records where the stored segments did. The new size applies to later records.

**Test.** `explicit_limit_frees_a_disk_that_unacknowledged_records_have_filled`. Its set-up had been relaxed to 4,000 free bytes, and has 0 again.

## Why the default still stops at a full disk

A later reproduction fills 64 MiB with 81 MB of transfers, without either setting, and expects that all become final or that the validators refuse to start. It still fails. None of these was built:

| option | verdict |
| --- | --- |
| Delete the oldest records as a last resort | It is the bug above. |
| Compress the records | Signatures and memos are incompressible in general, so it only moves the limit. |
| Keep each record at only f + 1 validators | It triples the time, and f faults would leave one copy. |
| Refuse to start without either setting | Every such validator of 0.5.0 would stop at its upgrade. `devnet` would need a setting too, which the reproduction inherits. Naming a stopped exporter passes the check, and fills the disk as well. |
