# A payroll dropped rows, misread amounts, and claimed rows that it lacked

[Control totals](../control-totals.md) have replaced the rules for split numbers and small cells.

A model that tested the wallet commands found that an open quotation mark or a sorted header dropped a row with exit code 0,
that `4,200.50 May salary` paid 4, and that a payroll behind an unfinished payment exited with 6 although `wallet resume`
would pay none of its rows.

## Cause

- The search for swallowed rows skipped a cell's first line, and rows up to the header were not examined.
- Text after a number, or an amount before the address, disabled the search for split numbers.
- The timeout of the balance query counted the earlier payments as the payroll's.
- A formula's stored text `0`, Asian built-in formats and conditional number formats were taken at face value.
- A repeated `Amount` cell was an error even in a row or sheet that was no payroll.

## Fix

Each of these is now an error that names the row, except the last, which is ignored, and the timeout, which is exit code 14.
A row that the wallet refuses is `unpaid` in the results, whatever the error. Looking for the same mistake, we found that a
quotation mark in the header swallowed rows too. Genesis balances use the same reader.

Refusing any address in a cell of several lines would refuse a note such as "formerly ADDRESS", so in the first line the
address must be a whole field. Conditions are formulas, so a conditional number format is an error whenever it would change
the value.

A column or row too small for one digit counts as hidden. Wider columns and colors came [later](illegible-workbook-amounts.md).
The memos that differed from
LibreOffice by a minute are unchanged, because ours is the time that was entered.

## Tests

In `crates/cli/src/table/tests`: `open_quotation_mark_drops_no_row`, `address_above_the_header_is_an_error`,
`unquoted_number_with_commas_is_ambiguous`, `conditional_format_that_changes_a_value_is_an_error` and
`repeated_column_matters_only_in_a_sheet_with_addresses`. `payroll_behind_an_unfinished_payment_is_not_sent` shows the exit
code. A test had required that `4,200,ADDRESS` pays 4; it now requires the error.
`column_or_row_that_displays_no_digit_is_hidden` has the sizes.

## Cost

Some ambiguous files that were accepted need quotation marks or `--expected-total`. A title row with the payer's address in
the address column is refused.

## Second fix

A model that reviewed the fix found four more misreadings.

| input | cause | fix |
| --- | --- | --- |
| `4,200.50$ May` paid 4 | The whole first word had to be a number. | Three digits and their fraction count, unless they start a reference such as `001-2027`. |
| The memo 17 under `"INV"\-General` was `INV-` | Only one quoted literal before `General` was handled. | The digits replace each `General` as a literal. |
| A rule that refers to another sheet was ignored | Its format and ranges are elements, not attributes. | Both are read. |
| A rule that displays `May` as `June` was ignored | Only numbers were compared. | Texts are compared too. |

Tests: further cases of split numbers, `literals_around_general_are_displayed` and
`inline_conditional_format_that_changes_a_number_or_a_text_is_an_error`.

The model also noticed that `payroll_behind_an_unfinished_payment_is_not_sent` had been changed to stop the network, without a recorded
reason. It pauses the validators again.

## Third fix

A model that tested the clients found four more. Each is a further case of the tests above.

| input | result | fix |
| --- | --- | --- |
| Two joined exports with different delimiters or columns | The first was a title | An address beside a number is an error above the header, in any column. That also refuses a title such as `Payer,,ADDRESS,Year,2027` |
| `May 31, 2027,4200.50`, with an omitted last cell | 2,027 was paid | A year between the start of a date and a number is ambiguous |
| `4200,50 May salary` | 4,200 was paid | Only a day from 1 to 31 makes it a date. `4200,15 May` still pays 4,200, as a valid CSV row says |
| An open quotation mark before the total | The total was not checked | A file must not end inside a quoted cell |

The rules for split numbers and dates were [changed again](unquoted-commas.md).
