# A wallet reported a false `indeterminate`, `needs_restore` or `insufficient_funds`

**Found by** the models that tested the SDKs and the wallet.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| A new order in a backup stayed indeterminate after a restore. | Every queued payment was stored as such. | Only those that the store had at its opening are. The others' keys are freed, and `check_repeats` covers their retry. | `new_payments_of_an_outdated_copy_succeed_after_its_restore` |
| So did a device's superseded payment. | An import resolved only the wallet's own transfer. | Another device's certificate frees the keys. | `indeterminate_key_is_free_once_its_slot_proves_to_be_that_of_another_device` |
| A device's dry run needed a restore. | It took any later sequence for a newer copy. | Devices skip that comparison. | `two_devices_make_equal_payments_without_a_restore` |
| A device's payroll saw an old balance. | A query that found a lock counted as complete. | Another one follows. | `balance_is_fresh_after_a_query_that_finds_the_lock_of_another_device` |
| A dry run passed although unfinished payments needed the funds. | It used the whole balance. | It subtracts their amounts, but not their fees, which are not quoted. | `dry_run_reserves_the_funds_of_unfinished_payments` |
| `resume` of an outdated backup printed an old sequence. | It awaited no state query. | It does, and so needs the network. | `outdated_copy_and_exported_key_pay_only_after_a_restore` |
| `restore` succeeded with its transfer pending and no device number (found by a model that tested the clients). | A query counted as complete while a transfer was pending. | Another one follows, as above. | `restore_ends_after_its_own_pending_transfer_and_sets_the_device` |

Queuing the superseded payments again was rejected: the user may have paid them under a new key by then.

Keys that 0.3.0 has stored as indeterminate stay so, because the store does not say which were never signed:
`known_issue_unpaid_key_of_release_0_3_stays_indeterminate_after_a_restore`.

**Failed attempt.** We freed such a key once the wallet was restored, no transfer was missing, and no other copy had paid its output. That passed the expected
failure, and paid an order twice: `indeterminate_key_of_release_0_3_is_not_paid_after_its_replacement`.

The error of 0.3.0 said "this copy will not make it", and advised a new key. An application that has followed it may still repeat the old key, as each rerun
of a payroll does. The replacement can have another memo, be part of a larger amount, or come from another account. The last case leaves the same store and
history as an order that is still owed, so no rule frees the key in only one of them. The status costs a new key; freeing it can cost the amount.
