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
No format or message has changed.

## Open

- Two adjacent records that have both lost payload and index record are not refetched: `known_issue_adjacent_destroyed_records_are_not_refetched`.
  Nor is a record of which no peer has a copy that fits. Until a checkpoint covers such a record, its validator cannot compute one.
- A lock's payload is not refetched: `known_issue_destroyed_lock_blocks_a_recovery`. The report cannot omit it, because it may be the only honest
  copy of a vote that the recovering validator has forgotten.
