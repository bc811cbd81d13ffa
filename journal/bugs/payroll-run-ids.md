# A payroll was paid twice under another spelling of its run id

Models that read the journal and the guides listed the ways around the repeat check: another Unicode form or dash in the id,
the letter case of an id of 0.1.0, a blank id, a clock that is ahead, a row that `wallet pay` had paid, and a new address
under `--only-new-rows`. Process tests reproduced all but the id of 0.1.0.

## Cause

Ids were only trimmed and lowercased. The 20-day check compared vote timestamps with the local clock, and looked only at
payroll keys.

## Fix

- A new run is stored under its normalized id, which for a plain id is the key of 0.3.0. Keys hold only a hash, so a lookup
  tries the usual spellings: Unicode forms, separators, leading zeros, and for 0.1.0 four letter cases. One canonical form
  for separators would have changed the keys of plain ids, and 0.3.0 would then miss those runs.
- If a new row equals any earlier payment, the command asks the validators for the time, and takes the median of a quorum. No
  message returns the time, but the rejection of an expired query does. Without a quorum of direct answers, it takes
  the earlier of the local time and a gateway's, so a repeat needs both to be wrong. Without either answer, it pays nothing.
- A new row that differs only in its address from a paid row that the file lacks needs `--allow-repeat`.

An unrelated id together with rewritten memos is still paid again. No fix exists: a weekly payroll with the week in its memos
is the same input. An old id with an unusual spelling, such as two invisible characters in its middle, matches only as it was
typed.

## Tests

In `payroll_runs.rs`: `run_id_matches_in_any_spelling`, `row_that_was_paid_separately_needs_confirmation`,
`repeat_is_found_although_the_local_clock_is_ahead`, `paid_row_with_a_new_address_needs_confirmation`, and the expected
failure `known_issue_payroll_with_another_run_id_and_other_memos`.
`ids_that_earlier_releases_stored_match_in_other_spellings` covers old keys.
`repeat_is_found_with_a_wrong_clock_and_only_gateways` covers the gateway's time.

## Cost

A payroll with unchanged rows makes one request to each validator, and waits up to 5 s if they are unreachable. Ids that
differ only in a separator are now one run.

## Second fix

A model that reviewed the fix was paid twice with `payroll_2027-05` and `payroll-2027-05`, `run-007` and `run-7`, or `Straße` and
`STRASSE`. The lookup tried one separator and one width for the whole id, and only lowercased it. The model also got the transfer of
`2027-01` in the results of `2027/1`, which 0.3.0 had stored as two runs.

A new run now hashes a canonical form after all, because 0.3.0 refuses a store of format 3. That form folds case through upper case,
joins with `-` and pads numbers to two digits, so `2027-05` keeps its key. For older runs, the lookup varies each separator and width
independently, up to 4,096 variants; for 0.1.0, up to 100,000 divided by the number of its rows. Rows of the exact spelling match
first. It also tries each lower-case form that folds to the id, such as `straße`, and one invisible character at any position.
A hash cannot be inverted, so no lookup finds every older spelling.

Tests: `new_run_matches_in_every_spelling`, `rows_of_the_exact_spelling_match_first`, further cases of old keys, and the expected
failure `known_issue_unusual_spelling_of_an_earlier_release`.

## Why the rest has no fix

The command sees the wallet's payments, the file, the id and the time. In each open case, a payroll that is owed has the same four inputs.

| repeat | payroll that is owed |
| --- | --- |
| Equal addresses and amounts, with other memos and another id | The next week's wages. The guide promises that the period in the memos suffices. A shorter window does not help, because two weeks in arrears are paid within a minute |
| An unusual spelling of an id of 0.3.0, with other memos or after 20 days | The first payroll after the upgrade. The store has only a hash of the old id, whose spellings are unbounded, so it looks like the hash of last month's id |

With equal memos and within 20 days, both get exit code 11. Asking for `--allow-repeat` in the other cases would stop every regular payroll,
and [an earlier option of that kind](../payroll-runs.md#repeats-across-runs) ended up in every script. Reading the memos as dates, to equate
`Mai 2027` with `05/01/27`, is what failed in 0.1.0.
