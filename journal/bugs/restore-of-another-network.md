# A restore accepted the backup of another network

**Found by** a model that tested the operator's tools. 0.3.0 has it too.

**Symptom.** `validator restore` succeeded and renamed the intact files. The next start then failed. Nothing was lost.

**Cause.** The restore verified only the backup's manifest.

**Fix.** It first compares the network id in the backup's snapshot or log, as `validator check` does. So it reads those files once more.

**A gap.** At first an absent network file skipped the comparison, so a mistyped `network` path did too. The exemption existed for the test of a move to
another host, which omitted the runbook's first step. The file is now required, and `validator_moves_to_another_host_and_the_network_id_stays` checks that.

**Test.** `backup_of_another_network_is_refused_without_any_modification`.
