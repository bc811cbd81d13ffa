# A payroll paid 4 for `4,٢٠٠`

**Found by** a model that tested payroll files.

**Cause.** The check for a split value joined the two cells, and asked whether they form an amount. No amount has Arabic-Indic digits, so the row passed with the memo `٢٠٠`.

**Fix.** For that check, a digit of any script continues a number. **Test:** `value_that_may_be_split_is_an_error`.
