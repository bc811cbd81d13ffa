# Unquoted commas still changed amounts after three fixes

**Found by** a model that reviewed the [third fix](bug-payroll-rows.md#third-fix). Under `address,period,amount,memo`, `Euro 5,200,4200.50` paid 200,
` 31 May, 2027, 4200.50` paid 2,027, and the ordinary `May 31,2000,Inv 1047` was refused.

## Cause

Two separate searches had to recognize a currency or a date before they refused a row, so each unknown form was paid. One of them took any short
word, such as `Inv`, for a currency.

## Fix

`ambiguity.rs` has one search. Each unquoted comma that can be inside a number, a date or a phrase moves the amount by a cell, and the row is
ambiguous if money is there. A number before such a comma is money unless it is a known date or identifier, so a missing word causes a refusal.

That alone would refuse `40,850.50,1047` among hundreds of rows such as `40,1200.50,1048`. So an unambiguous row with the same layout resolves
it, if no row omits a cell. The amount's own thousands and cents are never resolved, because a row may have been typed below an export.

| rejected | reason |
| --- | --- |
| Join at every comma | `Ana,4200.50,1047` would be the name `Ana,4200.50`, so no file could have a number after the amount |
| Trust every file whose rows are complete | A typed file with one comma and no memo in each row is complete |
| Ignore spaces in a row that has one after every comma | Tried. 10 of 3,000 typed files paid the column before the amount, as in `Smith, John, 40, 1094.24` |
| A layout without the format of numbers | Tried. `"$5,000.00"` would resolve the `$5` of `$5,200.00` |

## Measurement

We generated 9,000 files of 1 to 40 rows, in seven number formats, most of them with numeric columns beside the amount.

| 3,000 files each | before | after |
| --- | --: | --: |
| Typed, with another value in the amount's column and no extra cell: paid | 50 | 0 |
| Written by Python's `csv`: refused for this ambiguity | 370 | 281 |
| Typed, with each amount in its column: refused for this ambiguity | 561 | 523 |

## Not fixed

No rule can both accept every written file and refuse every mistyped one: a CSV writer gives `900,180.50` for two cells, and a person types the same
bytes for one. Such rows stay errors. Where the ordinary reading is far likelier, it is paid: `4200,15 May salary` and `Smith,John,5000.00,4200.50`
have the form of an amount with a dated memo, and of two text columns. `known_issue_unquoted_comma_that_gives_an_ordinary_row` shows those.

## Tests

`comma_in_a_value_before_the_amount_is_ambiguous`, `date_or_identifier_is_no_part_of_an_amount` and
`unambiguous_row_with_the_same_layout_resolves_all_but_a_split_amount`.

## Cost

32 of the written files and 115 of the correct typed ones are newly refused, such as `Floor 3,815.85,1047`, which has the form of `Euro 5,200,4200.50`.
A mistyped row is now paid if it has the layout of a correct row in a complete file, such as `5,200.00,4100` beside `5,4000.00,1048`.
