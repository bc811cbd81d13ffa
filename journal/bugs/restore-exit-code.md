# `validator restore` beside a running validator exited with 1

**Found by** a model that worked on the release.

**Symptom.** A script could not tell a held lock from an I/O error. A wallet that is in use gives 8.

**Cause.** Only the wallet's lock error had an exit code.

**Fix.** `validator restore` gives 8 for a held lock. Doing so in every command was tried and undone: it changes the exit code of a second `validator run`, which a test pins.

**Test.** `online_backup_is_restored_and_the_discarded_files_are_deleted`.

**Cost.** A script that expects 1 for this case must accept 8.
