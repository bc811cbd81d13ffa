# `validator check` passed without a log and a watermark

**Found by** a model that tested the operator's tools. Release 0.5.0 has it too.

**Symptom.** With wrong paths for both `key` and `data_directory`, the command exited with 0, although `archive_directory` had the validator's records. The start then announced a recovery.

**Cause.** The state `absent`, which is that before `init`, looked only at the newest log header and the watermark.

**Fix.** It also requires that neither directory has a file of a log, a snapshot or an archive. If the archives are in the wrong `data_directory` too, nothing can tell, so the known issue now asks for the state `present`.

**Test.** `check_fails_for_archives_without_a_log_and_a_watermark`. **Cost.** None.
