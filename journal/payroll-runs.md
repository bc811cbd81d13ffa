# Payroll runs

[Control totals](control-totals.md) have replaced the joining of cells.

## Problem

Release 0.1.0 identified a row by a hash of the run id, address, amount and memo, and omitted memos that looked like
numbers or English dates. A spreadsheet rewrote `Mai 2027` to `05/01/27`, so every row was new and was paid again.
Correcting 3900 to 3950 made a new row too, and the advised `--only-new-rows` paid 7,850.

## Options

| option | result |
| --- | --- |
| Recognize more date formats | Rejected: the list has no end, and it does nothing for amounts. |
| Omit the memo from the key | Rejected: a corrected amount is still a new row. |
| One key for each run, address and rank | Rejected: lookups by address cannot tell that a run exists when every address is new. |
| A separate file of runs | Rejected: it would not be atomic with the wallet's commit. |
| Keys `payroll-RUN-INDEX`, and a comparison by address | Chosen. The store's format is unchanged. |

Each payroll command reads all of the wallet's payments, because the keys of 0.1.0 can be recognized only by recomputing
them. That is linear in the history: 100,000 rows took 2.8 s in a new wallet, and 5.5 s after a million payments (one run, 40
validators on 32 cores). Stopping at the first new key would bound it, but would
miss a run that the old binary paid after the upgrade.

## The advice of release 0.2.0, since removed

- "Pay the difference" alone overpays at the second correction: 3900, 3950, 3980 would advise 50 and then 80. The advised
  command therefore has a key that belongs to the run, and the next comparison counts it.
- No error advises a new run id.
- `--yes` cannot confirm a match with the `default` run, because scripts always pass it. The match is on address and
  amount. A file in which every amount differs counts as another payroll.
- A paid employee with a new address looks like a new employee. The error says so when the file also lacks a paid row.

## Repeats across runs

Required run ids caused a regression: a deposit in two daily files, or one file under `2027-05` and `2027-5`, was paid twice.

| option | result |
| --- | --- |
| Normalize run ids further | Rejected: it changes stored keys, and does nothing for files that overlap. |
| Confirm any row that any run has ever paid | Rejected: an unchanged salary would need the option every month, so scripts would always pass it. That happened to `--repeat-default-rows`, which is therefore removed and not kept as an alias. |
| Store a time with each payment | Rejected: payments of earlier releases would have none. |
| Confirm within 20 days of the median vote timestamp | Chosen. Every release has stored the certificates, so there is no migration. |

With a wallet that the 0.2.0 executable wrote, and the clock moved by `faketime`, the same file under a new id gave exit
code 11 on day 19 and passed on day 21. A local clock that is 20 days ahead defeats the rule, and so does a rewritten memo.

The advised difference assumed that a file has all of an address's rows: after a salary of 3,900, a file with a bonus of
5,000 was told to pay 1,100. No rule can tell a correction from an addition, so the error now shows both sides.
`--only-new-rows` skips such rows, because a corrected row otherwise blocked each later addition to the run.

## Split numbers and workbooks

Refusing every numeric memo would leave no way to write an invoice number. The parser joins neighboring cells instead,
and refuses the row if the result is a number and appears unquoted in the source.

`calamine` has no size limit, and an archive can declare false sizes, so every part is decompressed once and discarded.
Cells are streamed, because a `Range` allocates the rectangle between the first cell and the last.

A whole `genesis build` of 100,000 accounts and 4 validators took 0.51, 0.71 and 0.52 s from CSV, and 0.92, 1.21 and
0.88 s from `.xlsx`, with equal genesis hashes (development profile, alternating runs, 32 cores at a load average of 35).

Spaces and currencies (`4, 200.50`, `4,200.50 usd`, `$5,200.00`) escaped the joining, which now ignores them. Refusing every
unquoted digit, comma and digit was rejected, because it refuses `3900,2027-05`. A matching `--expected-total` confirms the
separate cells. A `Total` row does not, because it can be split in the same way.

## What a workbook displays

Refusing 801.375 under `0.00` would refuse every sheet of hours times rate, and paying whatever is displayed would pay 4,201
for 4,200.50 under `0`. So a format may change an amount by half a cent at most. `calamine` reports neither hidden rows nor
the active sheet, and returns a cell's style or its formula but not both, so a second XML pass reads those.

`ssfmt` 0.1.2 renders the formats. Its source showed three differences from a spreadsheet, which `display.rs` handles: it
rounds the binary value, so 1.005 gives 1.00; it reads `;;;` as `General`; and it panics on `é]General`.

We compared 4,000 random rows, under 16 amount formats and 14 memo formats, with the CSV export of LibreOffice 7.4:

| difference | rows | cause |
| --- | --- | --- |
| amount | 120 | Under `General`, the export keeps binary error, such as 43.5150000000003, and we remove it. |
| memo with date and time | 53 | In the two that we inspected, LibreOffice shows the minute before. Each entered time was a whole minute, so we infer that it truncates the 15 stored digits. Left. |
| memo as a percentage | 1 | A tie, which LibreOffice rounds down and we round up. We first read it the other way round, and reverted a fix that changed nothing. Left. |
