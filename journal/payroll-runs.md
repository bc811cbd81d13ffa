# Payroll runs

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

## Advice that cannot overpay

- "Pay the difference" alone overpays at the second correction: 3900, 3950, 3980 would advise 50 and then 80. The advised
  command therefore has a key that belongs to the run, and the next comparison counts it.
- No error advises a new run id.
- `--yes` cannot confirm a match with the `default` run, because scripts always pass it. The match is on address and
  amount. A file in which every amount differs counts as another payroll.
- A paid employee with a new address looks like a new employee. The error says so when the file also lacks a paid row.

## Split numbers and workbooks

Refusing every numeric memo would leave no way to write an invoice number. The parser joins neighboring cells instead,
and refuses the row if the result is a number and appears unquoted in the source.

`calamine` has no size limit, and an archive can declare false sizes, so every part is decompressed once and discarded.
Cells are streamed, because a `Range` allocates the rectangle between the first cell and the last.

A whole `genesis build` of 100,000 accounts and 4 validators took 0.51, 0.71 and 0.52 s from CSV, and 0.92, 1.21 and
0.88 s from `.xlsx`, with equal genesis hashes (development profile, alternating runs, 32 cores at a load average of 35).
