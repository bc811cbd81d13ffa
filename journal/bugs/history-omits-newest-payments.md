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

## What the fix missed or broke

A model that reviewed the fix found these.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Exit code 0 without the 3 newest debits | Any stated gap was accepted beyond the limit, although missing payments have no known date | Only expired ones are | `missing_debit_is_reported_although_the_credits_reach_the_limit` |
| With 1.5 million expired credits, a page took 0.55 s, and one client delayed another account's feed by 20 s | A page skipped them all, with one of 32 permits and the lock on the log's start | After 4,096 it sorts the retained credits if they are under 256, or else moves to a queue with one permit. It skips without the lock | `pages_that_skip_many_expired_credits_wait_in_a_separate_queue` |
| History cursors of earlier releases got 400 | The new form replaced the old one | The old form continues in the order of arrival | `history_cursor_of_version_3_continues_in_the_order_of_arrival` |

A lower bound on the dates was rejected for the second row, because one late payment with an old date defeats it. So a busy account's last page is still slow,
and such pages can occupy one core and delay each other.

That model also measured the check's cost: with 19,001 credits, `--limit 1` downloads 16 MB, and had not finished after 45 s at 1 Mbit/s. Release 0.3.0 took 0.05 s.
The cost stays, and the command now announces it. Entries without certificates could be invented, and a time limit would let a dishonest indexer avoid the check by being slow.
It does complete, because its timeout restarts while bytes arrive: in 154 s at 1 Mbit/s and 600 s at 256 kbit/s, in one run each.

## What stays open

Validators keep a count of an account's credits, and no commitment to their set. So a dishonest indexer can still omit one in two cases.

- Only the whole history can be compared with a count. Reading it for `--limit 50` would never end for a merchant with 30,000 credits per second.
  Test: `known_issue_only_indexer_omits_a_credit_in_part_of_a_very_long_history`.
- A credit that the validators had not counted replaces the omitted one. Reading the count again does not help: a busy account's count always differs,
  and a colluding payer can withhold its certificate. [A later fix](history-accepts-omitted-credit.md) narrows this case.

Both need an accumulator of credits in each account's replicated state, which changes checkpoints and signed reads.

No rule in the wallet can replace that. Let A and B be certified credits of equal amounts, and let the indexer list only B. In one run the validators have applied A at
the first read, and B before a second one. In another they have applied B first, and A just after the honest indexer's reply. Every count, balance and page is the same,
and both payers' sequences are too once the page has named B's. Dates do not help, since B's payer can hold its certificate back. Repeating the exchange gives the same
pair of runs whenever a credit arrives during it. So a wallet that refuses the first run refuses every busy account's honest history. Only a checkpoint has all sequences and the count
of one moment, and a wallet may not read it.

### A second attempt

A prototype accepted a history only if a count that it read afterwards did not exceed the listed credits, and otherwise repeated both for 5 s. It ran against real processes on a loaded machine.
It refused an omitted credit beside one new one. It accepted 10 of 10 honest histories at 0.5 and at 10 credits per second, and 0 of 10 at 47. So anyone who pays an account often enough
would disable its history. Accepting after the last repetition instead gives the omission back to an indexer that pays the account once in each. Neither form was kept.

No other rule over today's reads does better, even one that reads the account and all known payers in one snapshot of each validator. Take credits A, B1, B2, … of equal amounts,
each from another payer, and all certified before the command starts. Their holders decide when each is applied. Page i lists B1 to Bi in both of these runs:

| run | applied at read i, which precedes page i | indexer |
| --- | --- | --- |
| 1 | A, and B1 to B(i − 1) | Hides A |
| 2 | B1 to Bi | Honest |

Read i shows i credits and the same balance in both. It can name only the payers of B1 to B(i − 1), whose sequences are equal too. The runs differ in the payers of A and Bi, which the wallet cannot
know yet: validators list accounts only to delegates. So the wallet ends both runs alike, and either accepts the first or refuses the second. A fix needs a signed read that commits to the set of credits.
