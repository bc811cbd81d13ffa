# Enqueuing the list of unfinished payments made a cancelled one

**Found by** a model that tested blocked payments.

**Symptom.** A backup's application passed `list_unfinished` to `enqueue` to get the results. That made a payment that the newer copy had cancelled.

**Cause.** A cancellation frees its key, so a repeat of a blocked payment counts as a new request. This repeat came from the store, not from the application's records.

| option | result |
| --- | --- |
| Omit blocked payments from the list | The application usually lists before the wallet has found the marker |
| Always require `confirm_repeats` | Another device's fence would stop an application that only repeats its calls |
| Chosen: require it once the list was read since the opening | A repeat without a list is still enough |

**Test.** `backup_that_enqueues_its_unfinished_payments_makes_no_cancelled_one`.

**Cost.** An application that lists its payments for a display also needs `confirm_repeats` for a blocked one.
