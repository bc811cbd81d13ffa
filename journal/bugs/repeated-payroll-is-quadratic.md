# Repeating a payroll with `--certificates` took quadratic time

**Found by** a model that tested release 0.5.0 as a user.

**Symptom.** The repeat of 20,000 rows ran for minutes.

**Cause.** Before it replaced each certificate, the command listed the directory to check that it is no validator's.

**Fix.** It checks each directory once, and still each file's contents. **Test:** `directory_is_checked_once_for_many_files`.

On a busy machine, the repeat of 20,000 rows then used 8.9 s of CPU time, and the first run 2.0 s (one run). The kernel takes 72% of the repeat, which replaces each file.
