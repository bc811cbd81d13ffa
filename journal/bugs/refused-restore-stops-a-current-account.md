# A refused restore stopped a service account that was current

**Found by** a model that tested the wallet service's restores.

**Symptom.** A `restore` got `restore_unconfirmed` while one validator was down. The account then answered `needs_restore`, even once that validator was back.

**Cause.** A wallet stores an unconfirmed restore, because only its user knows that the store may be old. The service knows that itself, from its watermarks.

**Fix.** The service withdraws the restore unless it has found the account outdated, or the account has had no restore since a rollback of the store. In that last case only the absent validator may have its last transfer.

**Test.** `refused_restore_does_not_stop_a_current_account`, which was an expected failure, and now also pays while the validator is down.
