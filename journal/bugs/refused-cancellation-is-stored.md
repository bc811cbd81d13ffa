# A cancellation that got `needs_restore` was stored

A model found it while it tested the wallet service's detection of rollbacks. No release had it.

- **How it showed.** After a rollback, `cancel` of an `indeterminate` payment got 409 `needs_restore`. After the restore, a repeat of that payment ended as `cancelled` instead of being made.
- **Cause.** The worker recorded the cancellation when it converted the call into a repeat, before any check.
- **Fix.** It converts the call only if neither the store nor the wallet needs a restore, and otherwise refuses it.
- **Test.** `wallet_service::rollback::cancellation_that_gets_needs_restore_is_not_stored`.

A cancellation that gets `possible_repeat` is still kept, as the reference says: `cancel` has no `confirm_repeat`, so nothing else could end that payment without making it.
