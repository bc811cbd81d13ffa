# A failed `checkpoint export` destroyed the previous one

**Symptom.** With the validators stopped, an export of 205 bytes became empty. After a network's loss, that file seeds the next genesis.

**Cause.** The command [emptied it on purpose](output-files.md), so that an old list would not look current. But the exit code already reports the failure, and the list may be irreplaceable.

**Fix.** The file is replaced only when the new one is complete. Test: `exactly_a_quorum_certifies_balances_that_export_and_verify_offline`, which had required the empty file.

**Other commands.** Histories, certificates, payroll results, descriptors, delegations, reports and network files are replaced only when complete.
`bench --history` is a log, which a run starts anew and which is most useful after a failure.
