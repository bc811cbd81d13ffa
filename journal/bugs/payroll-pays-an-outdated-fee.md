# A payroll paid the opening fees of before its prompt

**Symptom.** Release 0.5.0 listed it as a known issue, and a model that tested that release ranked it as a loss. If the fee fell, or another payer opened a recipient's account while the command waited for its
confirmation, it paid the higher or needless fee.

**Cause.** The command read the recipients once, before its summary, and the wallet signed by that quote.

**Fix.** After the prompt it reads the absent recipients again. It pays lower fees, and stops with exit code 11 for higher ones, which the user has not confirmed.

**Test.** `payroll_pays_no_fee_for_an_account_that_is_opened_during_the_prompt`.

**Cost.** After a prompt, one more read for each 1,024 absent recipients. `--yes` sends no more requests.
