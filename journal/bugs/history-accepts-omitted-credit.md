# `wallet history` succeeded without a credit

**Symptom.** Models that tested release 0.5.0 hid the newest credit behind an invented retention, behind a credit that arrived during the command, and in a history of over 20,000 entries.

**Cause.** A stated expiry beyond the limit needed no option, although nothing shows that the absent credit is old. The count was read only before the listing.

**Fix.** Every stated gap needs `--accept-missing-history`. The command reads the count again, and repeats a listing that is below it, up to three listings. Each must reach the count before it.
The result has `is_complete`, and a notice if that is false.

This does not remove the limit that [the earlier entry](history-omits-newest-payments.md#what-stays-open) proves. An indexer that pays the account during each listing, or that serves part of a long history, still gets exit code 0,
now with `is_complete: false`. A payer who withholds its certificate from the validators can still replace an omitted credit unnoticed, and the SDKs read the count only once. A fix needs a signed read that commits to the set of credits.

**Test.** `stated_retention_hides_no_credit_without_the_option` and `new_credit_does_not_make_up_for_an_omitted_one`.

**Cost.** One more read of the account, and up to three listings for a busy one. An account with expired entries needs the option unless it has 20,000 credits.

## Other indexers, and short histories

Part of a long history cannot be compared with a count, but each entry has a certificate. So when `is_complete` is false, the command now merges the newest entries of the network file's other indexers into its list.
An omission then needs all of them. A difference is no error, because an honest indexer can be a moment behind. With `--indexer`, the others get no signed query, so only public ones answer.

`wallet search` and `wallet totals` filter the whole verified history if it has under 20,000 entries. The SDKs still take the indexer's result: a till that polls for one reference would download up to 17 MB each time.

| rejected | why |
| --- | --- |
| Always read the whole history | It never ends for a merchant with 30,000 credits per second. |
| Count the credits since a checkpoint, with proofs of their payers' rows | That merchant has 9 million between two checkpoints, and validators would have to serve rows to anyone. |
| Fail for a long history without an option | It refuses every large merchant's honest history. |

**Tests.** `part_of_a_very_long_history_has_the_credits_of_every_listed_indexer`, `search_and_totals_of_a_short_history_are_verified`. `known_issue_only_indexer_omits_a_credit_in_part_of_a_very_long_history` stays.

**Cost.** One page from each other indexer, or 3 s for a silent one. A search or totals read up to 20,000 entries.
