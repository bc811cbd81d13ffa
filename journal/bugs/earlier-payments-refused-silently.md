# A command dropped an earlier command's payments without a word

**Found by** a model that tested the clients. After another device had spent the balance, `payroll` or `restore` exited with 0 while the
wallet refused 904 queued salaries.

**Cause.** Every running wallet makes its stored payments, but only `pay` and `resume` awaited their results, and listed the first 20.

**Fix.** `payroll`, `restore` and `receive` collect those results too. If one is refused, they list it and exit with 1, because code 5
would say that their own payments were not made. Repeating them is safe. Lists begin with the failures.

**Test.** `command_fails_once_if_the_wallet_refuses_an_earlier_payment`. **Cost.** None.
