# After a restore, a payroll paid another device's rows again

**Found by** a model that tested the command line. Release 0.5.0 has it too.

**Symptom.** One device paid a payroll. A second ran `wallet restore`, and paid the same file under another run id with exit code 0. Without the restore it exits with 11.

| cause | fix |
| --- | --- |
| A restore can change the device number, and transfers from before that counted as the store's own | A transfer also counts as another device's if the store has recorded its key tag and first output as followed |
| An imported certificate of another device was not stored | It is |
| The payroll's scan ended at the first sequence without a certificate | It skips those |

Treating every transfer from before the new number as foreign would have refused the rest of the store's own interrupted run, if that has two rows for one address.

**Tests.** `stored_transfer_stays_another_devices_after_an_import_or_a_new_device_number` and `restored_device_confirms_rows_that_another_has_paid_under_another_run_id`.

**Cost.** The scan reads one more entry for each own transfer. For 20 days after the import of a key, it also makes one read for each earlier sequence.
