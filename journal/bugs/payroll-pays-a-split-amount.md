# A payroll paid 4 for `4,200.50`, yen as coins, and a displayed deduction

**Found by** a model that tested release 0.5.0; the first two were known issues.

| file | cause | fix |
| --- | --- | --- |
| `ADDRESS,4,200.50`, confirmed at the prompt | [Control totals](../control-totals.md) replaced the check of split numbers, but only `--yes` needs one. A person cannot see one wrong row in a sum of 30 | Without a control total, cells that also read as one value are an error |
| `Euro`, `US Dollar` and `Yen` under `Paid in` | A column with an unknown header counted only by codes and symbols | Names count too |
| 250 under the format `\-0.00`, `(0.00)` or `0.00-` | Only letters and currency symbols around the digits were examined | A dash, a triangle or enclosing brackets are an error, except in `250.-` |
| Value dates under `Valuta` were refused | The header also means "currency" | A date is no currency |

Tests: `crates/table/src/tests/split_values.rs`, `column_of_differing_currency_names_is_an_error`, `value_dates_are_no_currencies` and `amount_that_is_displayed_as_negative_is_an_error`.

## Refusing less than 0.4.0

[The earlier check](unquoted-commas.md) refused ordinary exports. The new one does not run with a control total, and these differences keep more of the others:

- A decimal comma is suspected only before one or two digits, so `3900,1047` is an amount and an invoice number. `1234,567` is thus read as two cells, which pays under one coin too little.
- The text around the digits must be a known currency, so `Week 22,850.50,1047` passes, and `Euro 5,200,4200.50` does not.
- If every row is complete and has a number after the amount, and one row is unambiguous, that column is numeric: `900,180.50` is an amount and a tax. The memo never counts, because typed rows omit it.

`Smith, John,5000.00,4200.50`, which 0.4.0 paid, is refused by the space after its comma. The test `adjacent_numbers_are_separate_cells` required `900,180.50` to pass with that memo.
It has the form of `4,200.50`, so it now needs a control total.

## Not changed

`Smith,John,5000.00,4200.50` has the same form as a valid row, so only a control total reveals it; it has an expected failure.
A currency in the first row alone can be the accounting style or one foreign row, and an unknown unit can be a multiplier. Accepting either would pay the second reading, so both remain errors that name the row.

**Cost.** An ambiguous file that is confirmed at the prompt needs quotation marks or `--expected-total`.
