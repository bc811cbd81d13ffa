# A copy made a cancelled payment despite its marker

A model that tested the [evidence for cancellations](../../docs/reference/wallet.md#cancellation) on running processes found both cases, before their release.

| symptom | cause | fix |
| --- | --- | --- |
| A wallet with two stored payments cancelled the first. Its backup cancelled the second, with exit code 0. `wallet resume` in the original then paid the second | The backup followed the slot that the original had closed, and counted that as its marker. The original had passed that slot, so nothing blocked it | A closed slot counts only if the wallet's own ballot has found it undecided after the cancellation. Otherwise the wallet closes the next one |
| A busy store got a device number and cancelled a payment. A backup from before that paid it | The marker was a transfer with the new number, which the backup followed as another device's | A store that changes its number while it holds payments revokes its next slot in the same commit |

**Rejected.** Taking the new number only after the stored payments have ended would leave `wallet restore --device` without a number until a later command.

**Tests.** In `crates/wallet/tests/machine/unpaid_reports.rs`: `copy_that_has_closed_a_slot_makes_no_payment_that_its_backup_cancels_later` and
`backup_makes_no_payment_that_was_cancelled_under_a_new_device_number`.

**Cost.** One more closed slot for a cancellation that follows another store's closed slot, or that starts after its own slot's first phase, and one for a change of the number with stored payments. It was not timed.

Another device's transfer could take the revoked slot, so [a stored flag](backup-misses-a-new-number-or-expiry.md) has replaced the second fix.
