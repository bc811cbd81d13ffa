# An address list gave a neighboring column's address, and the new currency rules misjudged text

**Found by** a model that tested the [column reader](address-file-seizes-a-bystander.md) and the [currency names](payroll-pays-a-split-amount.md). Release 0.5.0 handled each of these files correctly.

| file | result | cause | fix |
| --- | --- | --- | --- |
| `MISTYPED,VICTIM`, without the header `address` | The victim was listed | Only valid addresses counted toward the two of an ambiguous row | A damaged one counts too |
| `Smith, John,VICTIM,THIEF` under `name,victim,address,note` | The victim was listed | An empty or omitted note hid the additional cell | If an address follows the column, any additional cell is an error, and so is a space after only an earlier delimiter |
| `A;note`, and `B` on the next line | Refused | The comma was the first delimiter that gave any row an address | The delimiter that gives the most rows one wins |
| `EUR (rate 1.08)` and `JPY (rate 160.25)` under `Währung` | Yen were paid as coins | Any text with two groups of digits was a date | A date names no currency |
| The employees `Li Yuan` and `Wang Fang` | Refused | One currency name outweighs one other value | Names do not count under a header of persons or cities |

Tests: `row_without_its_own_address_is_named`, `each_spelling_gives_the_same_addresses`, `value_dates_are_no_currencies` and `personal_names_are_no_currencies`.

`４,２００` in full-width digits still paid 4, because only ASCII digits ended a currency. `value_that_may_be_split_is_an_error` had that case, and failed.
The Swedish `250:-` was refused as negative, and is now a case of `amount_that_is_displayed_as_negative_is_an_error`.

## Not changed

- `Tom,no account` above the first address reads as a header, and an empty `Wallet` beside a `Victim wallet` selects the latter, as in 0.5.0. Valid files have both forms, so the command prints the header that it assumed.

## Rows with an omitted cell

A row that omits a leading cell, or has `Smith,John` and omits its last cell, moved another address into the column, and has the form of a valid row. Such a row is now an error if the shifted reading is plausible:
another of its addresses would be the column's, and the cell in the column would come from one that has addresses in any row, or whose header names a party. `case,name,address,victim` with two addresses stays valid, because no name is an address.
A single row under a header in another language still passes. The cases are in `row_without_its_own_address_is_named`, and the file is read once more.

**Cost.** A list without the header `address` has its first 64 KiB read once for each of the four delimiters.
