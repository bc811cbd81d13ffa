# `wallet history` succeeded without a credit

**Symptom.** Models that tested release 0.5.0 hid the newest credit behind an invented retention, behind a credit that arrived during the command, and in a history of over 20,000 entries.

**Cause.** A stated expiry beyond the limit needed no option, although nothing shows that the absent credit is old. The count was read only before the listing.

**Fix.** Every stated gap needs `--accept-missing-history`. The command reads the count again, and repeats a listing that is below it, up to three listings. Each must reach the count before it.
The result has `is_complete`, and a notice if that is false.

This does not remove the limit that [the earlier entry](history-omits-newest-payments.md#what-stays-open) proves. An indexer that pays the account during each listing, or that serves part of a long history, still gets exit code 0,
now with `is_complete: false`. A payer who withholds its certificate from the validators can still replace an omitted credit unnoticed, and the SDKs read the count only once. A fix needs a signed read that commits to the set of credits.

Searches and totals stay unproven too. Their commands now say so, which is no fix: `known_issue_falsified_search_and_totals_have_only_a_notice`.

**Test.** `stated_retention_hides_no_credit_without_the_option` and `new_credit_does_not_make_up_for_an_omitted_one`. `known_issue_omitted_credit_in_part_of_a_very_long_history` stays.

**Cost.** One more read of the account, and up to three listings for a busy one. An account with expired entries needs the option unless it has 20,000 credits.
