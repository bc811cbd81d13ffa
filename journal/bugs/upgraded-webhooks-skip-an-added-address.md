# Upgraded webhooks skipped the earlier payments of an added address

It was a known issue after the fix for added addresses.

**Symptom.** An address that was added in the restart that upgraded webhooks from 0.5.0 got no webhook for its earlier payments.

**Cause.** An outbox of 0.5.0 lists no addresses, and the first start recorded all configured ones as complete.

**Fix.** It records none, so each gets its earlier payments, which is within "at least once". `webhooks init`, the only command that skips payments, records them for an operator who knows that they are unchanged.

**Rejected.** Comparing the times of the configuration and the outbox: the file can change while the old process runs. Refusing to start without `init`: an unattended upgrade would stop the webhooks.

**Test.** `address_that_is_added_during_the_upgrade_gets_its_earlier_payments`.

**Cost.** Without `init`, the upgrade repeats every webhook since the endpoint's start once.
