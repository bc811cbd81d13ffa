# Repeating a payroll with `--certificates` took quadratic time

**Found by** a model that tested release 0.5.0 as a user.

**Symptom.** The repeat of 20,000 rows ran for minutes.

**Cause.** Before it replaced each certificate, the command listed the directory to check that it is no validator's.

**Fix.** It checks each directory once, and still each file's contents. **Test:** `directory_is_checked_once_for_many_files`.
