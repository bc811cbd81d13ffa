# A recovery on a full archive disk names files that do not exist

**Found by** a model that repeated an earlier reproduction on release 0.5.0.

**Symptom.** A validator lost its data disk while its archive volume was full. It stayed in recovery, and `/ready` advised deleting `retained.*`, which matched nothing.

**Cause.** Generations had replaced those files, and the message was static. The space belongs to the previous generation, whose ordinary names the runbook forbade deleting.

**Fix.** `/ready` names a pattern for the data files of each superseded generation, and none if the recovery continues the archives in place. The validator does not delete them itself, because their log may return.

**Test.** `superseded_patterns_name_only_the_archives_of_a_lost_log`.

**Cost.** None.
