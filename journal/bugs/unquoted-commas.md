# Unquoted commas still changed amounts after three fixes

These heuristics were replaced by [control totals](../control-totals.md).

**Found by** a model that reviewed the [third fix](payroll-rows.md#third-fix). Under `address,period,amount,memo`, `Euro 5,200,4200.50` paid 200,
` 31 May, 2027, 4200.50` paid 2,027, and the ordinary `May 31,2000,Inv 1047` was refused.

## Cause

Two separate searches had to recognize a currency or a date before they refused a row, so each unknown form was paid. One of them took any short
word, such as `Inv`, for a currency.

## A general search, undone

We replaced both by one search: each unquoted comma that can be inside a number, a date or a phrase moves the amount by a cell, and the row is ambiguous if money is there.
An unambiguous row with the same layout resolved it. On our own 9,000 generated files, wrong payments fell from 50 to 0, and refusals from 931 to 804.

A model that reviewed it wrote another generator. The search refused 109 of its 384 machine-written exports, which 0.3.0 all reads, such as `2027,5,4200.50,PAY-1047`.
It paid rows that the earlier rules refuse, such as `1,500,4200.50` beside `0,3900.50,2027-05`, and a row of 900 KB took 73 s. So we undid it.

Joining at every comma is no alternative: `Ana,4200.50,1047` would be the name `Ana,4200.50`, so no file could have a number after the amount.
Nor is trusting a file whose rows are complete: a typed file with one comma and no memo in each row is complete.

## Fix

The two earlier searches stay. A word of four letters counts as a currency before thousands, and a date is a month and a day after the cell's last year.
Exempting every cell that contains a year paid 2,027 for `Dec 15 2026 - Jan 14,2027,4200.50`, and refused `Marketing 2 East,2000,Inv 1047`, as a third reviewer found.
Looking only at the last word paid 2,027 for `May 31 (Mon),2027,4200.50`, as a fourth one found. Requiring an English name did so for `Mayo 31`, as a fifth one found.
Accepting `May 31,2000,Inv 1047` also paid 2,027 for `May 31,2027,Rs 4200`, as a second reviewer found, so both are refused. Only whole cells match, so `4200;0;4200,00` is accepted. The tests are `comma_in_a_value_before_the_amount_is_ambiguous` and `date_or_identifier_is_no_part_of_an_amount`.

## Not fixed

No rule can both accept every written file and refuse every mistyped one, because they can have the same bytes. `Week 22,850.50,1047` has the form of
`Euro 5,200,4200.50`, and is refused. `Invoice 1046, 1047,4200.50` and `Smith, John,5000.00,4200.50` have the form of ordinary rows, and are paid as they stand.
So are `31 de mayo`, `Juni 30 Lohn` and `31-May` before `,2027,4200.50`: rules that refused the first two also refused `Team 3 Marketing` or `Marketing 2 East`.
Each direction has an expected failure.

## A name in a column of numbers

`Smith,John,5000.00,4200.50` pays a wrong amount only if a column of numbers precedes the amount: otherwise `John` is the amount, which is an error. So `John` is in that column, and the other rows or the header can show it.
Such a row is now ambiguous if the column has a number in at least half of its cells, or a header such as `gross`. Both cells must be unquoted and have letters and no digit, and numbers must follow up to the column after the amount.

The test is `text_in_a_numeric_column_before_the_amount_may_be_split`. The cost is that `Smith,unknown,5000.00,1047` under `name,gross,amount,memo` needs a control total.
A file in which most rows are split, under a header in another language, is still paid. So is `4,200.50` under `amount,tax`, which has the bytes of a correct row.
A model that tested the first version had `tax country` and `Net 30` count as numbers, and names with `&` or a combining mark pass. Only a header's last word counts now, and no cell with a letter.
