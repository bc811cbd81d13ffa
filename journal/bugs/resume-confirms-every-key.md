# `resume --allow-repeat` confirms payments that were not waiting

**Found by** a model that tested the command line. Release 0.5.0 has it too. It is open.

**Symptom.** A laptop's payroll is killed after it has stored its rows, and the office pays the same run. The laptop's first command is `wallet resume --allow-repeat`. It exits with 0, and each employee is paid twice,
in 2 of 2 runs. Without the flag it exits with 11, and pays nothing.

**Cause.** The command confirms every key of `list_unfinished`, while its help covers only payments that wait as possible repeats.

**No fix was tried yet.** Confirming only the keys that are `Blocked` at the opening would refuse a backup's first `resume --allow-repeat`, because its payments become blocked only after the state query.
So the command would run the wallet until nothing but blocked payments remains, and then confirm those.

**Test.** `known_issue_resume_confirms_a_payment_that_was_not_waiting`.
