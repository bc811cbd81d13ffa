# A wallet's migration asks before a payment that it cannot verify

**Problem.** Two kinds of old store made a wrong payment by themselves after an upgrade.

- SDK stores before 0.3.0 [have no checksums](bugs/sdk-power-loss.md). A damaged unsigned output was paid. A damaged key made the application's retry a second payment.
- Release 0.3.0 could [sign a final payment again](bugs/upgraded-wallet-store.md), and the upgraded wallet sent it.

The store cannot show the damage, and the signed transfer cannot be replaced without the risk of freezing the account. Only the user can decide.

**Decision.** The store has a set of unconfirmed keys. The queue stops at the first, and `confirm_repeats` or a cancellation removes it. The migration also
records every signed output as another copy's, so the existing check for repeats covers the damaged keys of signed and final payments.

| rejected | reason |
| --- | --- |
| Refuse to open the store | An intact store must open, and its signed transfer, receipts and cancellations need no confirmation |
| Count a call with the same key and output as the confirmation | It would prove the entry intact, but `wallet resume`, and any program like it, repeats what the store lists |
| The existing count of blocked payments | It is cleared whenever no transfer is missing |
| Keep the confirmation in memory only | A restore waits for the signed repeat, and the CLI confirms and restores in different processes |

If the repeat's slot is already used, the wallet fetches the certificate without asking: waiting would prevent nothing.

**Cost.** After the migration of an intact SDK store, its unsigned payments need one call, and so does each later payment that equals one of that store's.

A store that 0.3.0 or 0.4.0 has migrated is [covered in part](bugs/migrated-store-pays-a-damaged-entry.md).

**Tests.** `repeat_that_release_0_3_has_signed_is_sent_only_after_confirmation`, `signed_repeat_that_a_gateway_completes_needs_no_confirmation`,
`store_without_checksums_makes_only_signed_or_confirmed_payments` and `test_damaged_key_of_format_1_causes_no_second_payment`.
