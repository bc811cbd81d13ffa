# An indexer reported a false `gap`, `is_current` or 404

Models that tested the indexer and the clients, and checked the promises, found these.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| 400 of 400 credits, and over 240 missing | Only a successful backfill at a start repeated the comparison | A commit reduces the gaps in its own batch | `returning_source_reduces_the_gap_and_history_stays_newest_first` |
| With two sources, 153 of 600 credits and no gap | f + 1 claims of an omission are certain only among a quorum of sources | Fewer claims start a comparison, and end `is_current` | `gap_is_stated_if_one_of_two_sources_hides_its_omission` |
| 16 of 412 credits, with no gap or discontinuity | A validator's delayed list had records from after an installation that it did not name | A list ends where the archive did at its request | `delayed_list_has_no_record_from_after_its_request` |
| `is_current` 29 s into a partition | A long poll returned the page from before its wait | It reads the page again | `long_poll_is_not_current_after_the_sources_have_failed_during_its_wait` |
| 404 by id for an excluded account | The lookup ignored the filter | 410 | `filter_keeps_the_certificates_of_its_accounts_and_cannot_be_widened` |
| Stale after its delegation's renewal | The file was read once | It is read every 2 s | `renewed_delegation_is_used_without_a_restart` |

Repeating the comparison after each late payment was rejected: a faulty source could keep an indexer unready by releasing old records one at a
time. It remains for one case, and leaves the indexer ready. With `accounts`, a sender outside the filter has no stored gap, so its payment starts a
comparison if the recipient misses credits, and it comes from an export or is not dated after the checkpoint. So does each start with a gap, since `sources` may have changed.
A store of an earlier release that has a gap is compared once more.

An expired id still gets 404. The retention deletes the id, and 410 for every unknown id would be wrong for a payment that is about to arrive.
No store of bounded size can do better. An id is a hash, and the request names neither a slot nor a time, so the answer is a membership test among all expired ids.
With an error rate e, that takes at least log2(1/e) bits for each id, for ever. The index's 16 bytes would be 276 GB for each day at the peak rate. Test: `known_issue_expired_id_is_not_told_from_an_unknown_one`.

`indexer_agrees_with_the_reference` checks feeds, histories, counts, gaps and Parquet rows through seeded outages. CI runs 3 seeds, and 90 others passed once.

Cost: commits wait while a comparison writes the gaps. With fewer sources than a quorum, a liar can cause comparisons for a tenth of the time.

## A restart erased a gap

A model that reviewed the fix found that the comparison at a start lowered `missing_credit_count` from 10 to 0. It subtracted 10 expired credits
that were newer than the checkpoint. A checkpoint that lacks an expired transfer of any sender is now refused, and the next must have a higher rank.

Waiting without a limit was rejected: a transfer that no quorum has applied is in no checkpoint, and would stop the retention for ever. The third such checkpoint
is compared. Its transfer counts are exact, and it lowers no `missing_credit_count`, but it can understate newly missing credits.

Test: `checkpoint_that_lacks_expired_payments_does_not_reduce_a_gap`. Cost: two passes over the gaps for each comparison. The retention waits for the newer
checkpoint, and so does readiness after a new omission.
