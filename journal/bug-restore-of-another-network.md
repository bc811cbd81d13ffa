# A restore accepted the backup of another network

**Found by** a model that tested the operator's tools. 0.3.0 has it too.

**Symptom.** `validator restore` succeeded and renamed the intact files. The next start then failed. Nothing was lost.

**Cause.** The restore verified only the backup's manifest.

**Fix.** It first compares the network id in the backup's snapshot or log, as `validator check` does. So it reads those files once more. Requiring the network file broke the runbook's move to another host, so without it only the start notices.

**Test.** `backup_of_another_network_is_refused_without_any_modification`.
