# A control total replaces the guessing of commas and the checks of appearance

## Problem

Under `address,name,gross,amount,memo`, the row `ADDRESS,Smith, John,5000.00,4200.50` paid 5,000 with `--yes`. It is a valid CSV row, so no rule about
one row can refuse it. [Four rounds of heuristics](bugs/unquoted-commas.md) still missed such rows, and refused ordinary ones such as `Week 22,850.50,1047`.
The [checks of colors, shapes and widths](bugs/illegible-workbook-amounts.md) had five expected failures, and could only be completed by rendering the sheet.

## Options

| option | result |
| --- | --- |
| More heuristics | Each earlier round added both misses and false refusals. |
| Refuse rows with fewer cells than the header | It refuses typed files that omit an empty memo, and misses a comma in a row that does. |
| Require `--expected-total` always | A person at a terminal can compare the total, and many exports already end with one. |
| **`--yes` needs `--expected-total` or a matching total row** | Chosen. It catches any cause of a wrong sum. The commit added 237 lines and removed 1,717, with tests. |

`genesis build` has no `--yes`: without a control total it shows the supply and asks. The error of `--yes` does not print the file's sum, because copying it would check nothing.

The first idea was to trust any matching total row. But `4,200.50` and `3,100` under the total `7,300.50` are read as 4 + 3 = 7. So in a comma-separated file,
a total row whose adjacent cells also read as one number is checked, but is no control total.
That test first needed both whole cells to form an amount, so `Total,7,300.50 coins` and `Total,22,75 zł` passed, and `--yes` paid 4 for 4,200.50. It now reads only the digits
beside the comma. It also needs digits after the amount's column, which every split leaves, so `Total,9000,7300` under `gross,amount` counts.

An amount that a color or a shape conceals is paid, as a spreadsheet's `SUM` includes it. Hidden rows and columns, open quotation marks and extra cells remain errors.

The prompt was no such check, so [split values are errors again](bugs/payroll-pays-a-split-amount.md) without a control total.

## Currencies

A file with USD, JPY and SATS in a `currency` column paid all rows as coins, and its sum matched. Number formats hid the same mistake: our own test workbook mixed `$` and `€`.
Each currency column, and the currency of the amounts, must now be the same in all rows. The two are not compared, because `$` fits many codes.

| choice | reason |
| --- | --- |
| A missing currency differs from a named one | `25` beside `¥3800` is ambiguous. The cost is an error for a sheet with `$` in its first row alone. |
| One currency throughout is accepted, and shown | A network's coin may stand for it. A workbook with `$` was accepted, and its CSV export refused. |
| A text amount may have a symbol or a known code, but no other word | `5k` and `5 cents` are not 5. Accepting any three or four capitals, or capitals beside a symbol, paid 4.2 for `4,2K€`, `4,2 TEUR` and `EUR 4,2 MIO`. A list of multipliers would fail by paying; a list of currencies fails by refusing. |
| A column also counts if most of its values are currencies | The list of headers missed 13 of 13 other spellings, such as `Curr.`, `Crcy`, `asset_code` and `通貨`, and paid USD beside JPY. A majority admits an unknown token, and ignores initials such as `AMD`. |
| Numbers count only under a header such as `Currency code` | `Amount in local currency` names none. |

## Measurements

A dry run of 100,000 rows to new recipients, in seconds: 4 validators and the command on 4 cores of a busy machine, 1 funded account, development profile, alternating runs.

| file | before | after |
| --- | --- | --- |
| CSV, 10 MB | 0.60, 0.89, 0.72 | 0.58, 0.62, 0.67 |
| `.xlsx`, 7 MB, with a currency format | 2.91, 2.03, 2.06 | 2.47, 2.45, 2.17 |

We expected workbooks to get faster, but the difference is within the noise. Peak memory rose from about 113 to 120 MiB.

Of 236 respelled copies of payroll and genesis samples, none was misread. Ten were refused for full-width characters, a decomposed accent or a period in an amount or a currency, and are now accepted.
The other 70 refusals name their cause, such as an invalid address or the ambiguous `3,900`.
