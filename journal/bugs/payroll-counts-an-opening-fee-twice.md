# A payroll counts one opening fee twice

**Found by** a model that tested the fix in `payroll-misstates-its-missing-funds.md`.

**Symptom.** An unfinished payment and a new row have the same new recipient, and the balance covers both with exactly one fee. The payroll and its dry run exit with 5.

**Cause.** The rows' fees are quoted before the unfinished payment opens the account. The real run had this bug before that fix, and the dry run now agrees with it.

**Fix.** One quote holds the set of recipients without an account. A row pays no fee for a recipient of an earlier payment, unless the wallet refuses that payment.
Subtracting those recipients without that exception would accept a payroll that then lacks one fee. Only the dry run also reads the earlier payments' recipients: a real run
completes those payments before it checks its balance. Tests: `earlier_payment_and_row_share_one_opening_fee` and `refused_earlier_payment_leaves_the_opening_fee_to_the_row`.
