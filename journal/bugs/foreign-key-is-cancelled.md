# A wallet cancelled a key that only another copy had paid

**Found by** a model that reviewed the [fixes for used slots](backup-ignores-used-slots.md).

**Symptom.** `cancel_payments` succeeded for a paid order: in a restored wallet, and in a device that had followed a wallet without a number.

**Cause.** No transfer has a key, and a cancellation has no output to compare. The wallet took every key that it lacked for unused.

**Fix.** The store has a revision that increases whenever it records another copy's outputs. While that is not zero, or a transfer is missing, a key that the
store lacks gets `indeterminate`. The error is `UnknownKey`, because the text of `Indeterminate` advises a repeat of the payment.
A cancellation stores the revision under its key, so that its repeat after a crash still succeeds.
The upgrade sets the revision if a device has followed any transfer: `upgraded_device_cancels_no_unused_key_if_it_has_followed_a_transfer`.

**Failed attempt.** A flag in memory was lost at a restart.

**Tests.** `device_cancels_no_key_that_only_an_unnumbered_wallet_has_paid` and `restored_wallet_cancels_no_key_that_another_copy_has_paid` were the expected
failures. Also `cancellation_is_repeatable_until_the_next_transfer_of_an_unnumbered_wallet` and `test_device_cancels_no_key_that_an_unnumbered_wallet_has_paid`.

**Cost.** Such a wallet answers `indeterminate` for every unused key from then on, also after `not_sent`. That includes a device that has followed
a device of 0.3.0, whose transfers look like those of a wallet without a number. It stores one entry for each cancelled payment.

**Review.** A model found that `accept_missing_history` let such a cancellation succeed again. It now increases the revision:
`wallet_cancels_no_unknown_key_after_accepting_its_missing_history`. It also found that a device counts all transfers from before it got its number.
That stays, since one of them may be from the store that it replaces.
