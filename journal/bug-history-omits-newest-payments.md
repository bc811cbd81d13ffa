# `wallet history` succeeded without the newest payments

Models that tested the indexer, the wallet and clients' records found it in two forms.

**The order.** Credits were listed in the order of arrival. After a backfill, or with sources that had pruned unequally, the first page had old
payments. Holding back sources until older records have arrived cannot cover a source that returns later. So a fourth index orders credits by vote time,
and a page merges them with the debits by vote time.

**The check.** The command compared counts only at the end of a history, which a limit never reached. Comparing the first debit with
`next_sequence` would have missed credits, and an indexer that omits every debit. The command now reads and verifies up to 20,000 entries for any
limit, sorts them itself, and requires a stated gap to account for every absent entry.

Tests: `returning_source_reduces_the_gap_and_history_stays_newest_first`, `indexer_agrees_with_the_reference` and
`omission_of_the_newest_entry_is_reported_for_a_history_beyond_the_limit`.

Cost: a 40-byte index entry for each payment, one rebuild of the indexes, and a new form of history cursors. With a retention, an account's last page
skips its expired entries that no compaction has removed yet. None of this was timed.

## What stays open

Validators keep a count of an account's credits, and no commitment to their set. So a dishonest indexer can still omit one in two cases.

- Only the whole history can be compared with a count. Reading it for `--limit 50` would never end for a merchant with 30,000 credits per second.
  Test: `known_issue_omitted_credit_in_part_of_a_very_long_history`.
- A credit that the validators had not counted replaces the omitted one. Reading the count again does not help: a busy account's count always differs,
  and a colluding payer can withhold its certificate. Test: `known_issue_new_credit_makes_up_for_an_omitted_one`.

Both need an accumulator of credits in each account's replicated state, which changes checkpoints and signed reads.
