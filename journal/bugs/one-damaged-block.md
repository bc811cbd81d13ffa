# One damaged block stopped catch-up, or caused a crash loop

Found by models that tested storage, the operator's procedures and the promises, on real processes. The unreadable blocks came from a
preloaded library that returns `EIO`. The last three rows came from reading, and were reproduced by their tests.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| An unreadable index block aborted the validator when pruning reached it, and after each restart | Only failed checksums counted as damage | `EIO` of a read of an archive, a snapshot or a checkpoint's footer is damage. A repair whose partial write fails replaces the whole block | `unreadable_index_block_is_rebuilt` |
| An unreadable snapshot block aborted the validator, and each start failed | The same, and the parity was computed by reading every block | Such a block counts as zeros in the parity, also in the trial repair of a start | `unreadable_snapshot_block_needs_no_recovery`, `unreadable_snapshot_block_is_repaired_and_does_not_prevent_a_new_snapshot` |
| A record without payload and index record was never refetched | The relay searched by id, which is in the index record | The next record's chain hash identifies the id. The validator checks the same equation | `record_without_payload_and_index_record_is_refetched` |
| After a restart, that record ended all catch-up | The relay lists its validator's recent ids first, and repeated the unreadable page | It skips the page. If the damage hides its saved cursor, it resets its cursors | `unrepairable_records_do_not_block_catch_up` |
| Damage that a query met was repaired at one index record per 5 s | The search stopped at the first damaged entry | It continues in both directions to an intact one | `query_reveals_all_adjacent_damage` |
| After a refetch, the next index records could not be rebuilt | The copy was shorter, and the rebuild assumed adjacent payloads | The gap is filled with 0xa5, which the rebuild skips | `index_record_after_a_shorter_replacement_is_rebuilt` |
| A checkpoint with a damaged footer was neither noticed nor ever deleted | The scrub read only chunks, and the store forgot files that did not open | The scrub rewrites the footer from memory. A file that was damaged at the start is deleted after two newer ones | `damaged_footer_is_rewritten_or_its_file_is_removed_after_two_newer_ones` |
| A checkpoint download that a relay had abandoned kept its rows and its file | Only the relay's next request checked the timeout | Housekeeping checks it too | `abandoned_download_is_removed_without_another_request` |
| An unrepairable last index record of a segment stopped pruning | The new start needs that record's chain hash | The segment is deleted together with the next | `segment_with_an_unreadable_index_is_pruned_together_with_the_next` |
| 44 unrepairable index records blocked the repair of later ones | Failed attempts counted toward the limit of one request | Only successes count | `unrepairable_records_do_not_block_later_repairs` |
| A lock's damaged index record blocked another validator's recovery | Only records were rebuilt | A lock is rebuilt too, and the sender's signature verifies it | `index_record_of_a_lock_is_rebuilt` |

## Rejected

- Zeros as padding. A rebuild would skip a payload that a device had zeroed, and index the next record in its position.
- Writing a shorter copy so that it ends where the original did. Its own index record could then not be rebuilt.
- Counting `EIO` as damage in the log and the watermark too. Those decide whether votes were lost, so an error still gives no verdict.
- Deleting every checkpoint that does not open. One of another network may be the only copy of its balances.

## Cost

A transient `EIO` in a snapshot or in an archive's last entry now puts a start into standby, as a failed checksum does, instead of ending it.

## Locks and adjacent records

Models that reviewed those fixes found these.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A destroyed or stale lock blocked another validator's recovery | A report cannot omit it, and only records were refetched | The relay queries the slot at a peer | `destroyed_lock_or_abstention_is_refetched_and_blocks_no_recovery`, `stale_lock_is_never_reported` |
| That validator stayed ready | Nothing linked an entry to its slot | A paged scan or a failed report does, and `/ready` fails while the slot is open | `damaged_lock_counts_only_while_its_slot_is_open` |
| `damaged_items` stayed 1 after the original bytes were back | Known damage was never read again | Each pass and each repair reads it, for records and chunks too | `damage_without_a_copy_is_reported_until_the_original_bytes_return` |
| Adjacent records without payload and index record were not refetched | The search tried single ids | It tries runs of up to 129 | `adjacent_destroyed_records_are_refetched` |

A lock's copy is written only if its signature and the fingerprint in memory verify. A transfer of a proof or an abstention needs the id of its index record.
The ledger does not change, and each report still verifies what it reads. `stale_lock_is_never_reported` required a blocked recovery; it still does
while peers serve the stale or a forged transfer, and otherwise requires the original bytes.

A run is written at once. One by one, shorter copies could leave an old payload where the rebuild expects the next record.

**A wrong guess.** A liar's list seemed to overflow a position, and a test showed the panic. That test had bypassed the decoder, which bounds positions.

**Cost.** `Damage` and `Replacement` have new variants. A relay of 0.3.0 cannot decode the damage of a lock.

## Settled and adjacent locks

A model that tested the promises found the first, and a model that reviewed the storage changes found the second.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A zeroed sector of settled slots' locks failed every backup and `validator check` | No peer serves a settled lock, and compaction never released the last segment | Once no open slot has damage, the validator ends the segment, compacts and writes a snapshot | `destroyed_entries_of_settled_slots_are_deleted` |
| Adjacent locks without payload and index record stayed damaged, and blocked another validator's recovery | A write in place needs the index records of both neighbors | The slot's entries are appended to the archive, as in a compaction. The first fix then deletes the old ones | `adjacent_destroyed_locks_are_refetched`, `destroyed_lock_is_replaced_by_no_other_transfer` |

A lock's copy still needs its signature and the fingerprint, and reports still verify what they read. Only a proof's transfer that is in no report, and
whose id is lost, may become another signed transfer of that slot. A restart before the snapshot returns to the damaged entries, and the scrub finds them again.

The last entry of an archive cannot be pruned, so a padding entry of no slot starts the new segment. The first version released nothing if the damage included the
segment's last index record, whose chain hash pruning needs. A pass now also releases the entry after the damage.

**Rejected.** Writing runs in place, as for records: a run may include settled slots, whose lengths nobody knows. Overwriting an unreferenced entry with padding:
relocation is not logged, so after a restart a slot may refer to that entry again.

**Cost.** Such damage costs a copy of all open slots' entries, and a snapshot. No format changes.

## Open

- A run is refetched only from a peer with the same order: `known_issue_adjacent_destroyed_records_need_a_peer_with_their_order`. One hash is all that remains
  of k ids and their order, so a search would have to try k! orders of every subset. Until a checkpoint covers such records, their validator cannot compute one.
- Nothing replaces a lock of which no peer has a copy: only its hash remains, and a report cannot omit it
  (`known_issue_destroyed_lock_that_no_peer_has_blocks_a_recovery`). The operator recovers that validator.
  An abstention [no longer needs its original transfers](stale-lock-in-a-report.md).
- Only a report notices a stale entry.
