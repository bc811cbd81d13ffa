# A payroll counts one opening fee twice

**Found by** a model that tested the fix in `bug-payroll-misstates-its-missing-funds.md`. It is open, and no fix was attempted.

**Symptom.** An unfinished payment and a new row have the same new recipient, and the balance covers both with exactly one fee. The payroll and its dry run exit with 5.

**Cause.** The rows' fees are quoted before the unfinished payment opens the account. The real run had this bug before that fix, and the dry run now agrees with it.
