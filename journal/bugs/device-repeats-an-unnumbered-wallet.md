# A device repeated the payroll of a wallet without a number

Devices now compare [key tags](two-devices-pay-one-key.md) too, and no new store lacks a number.

**Found by** a model that tested the clients.

**Symptom.** A payroll was paid from a wallet made with `wallet restore --key-file` without `--device`. The backup of a numbered device then
paid the same file and run id again.

**Cause.** A device took every transfer whose first random byte was not its number for another device's, and compared none of its outputs.

**Fix.** A device's second random byte is a marker that other wallets avoid. A device still follows a transfer without it, but records its
outputs as a restore does, and ends its queued payments that equal one. So does the import of a missing transfer.

**Tests.** `device_does_not_repeat_the_payroll_of_an_unnumbered_wallet` on processes, and the two tests with `unnumbered_wallet` in
`crates/wallet/tests/machine/devices.rs`.

**Cost.** A device's nonce has 16 random bits instead of 24. A payment that equals a newly seen one of a 0.3.0 device needs a confirmation.
One in 256 transfers of an unnumbered 0.3.0 wallet has the marker by chance, and is still taken for a device's, whose bytes it could have:
`known_issue_device_repeats_one_in_256_transfers_of_an_unnumbered_wallet_of_0_3`.

**Rejected.** A marker in the unnumbered wallets would miss all of 0.3.0, and shorten every ordinary nonce. Stopping at an unmarked transfer
would make a device's stored payments indeterminate at the upgrade. Comparing every device's outputs would refuse equal payments from two devices.

**A gap.** A model that reviewed this found that `wallet cancel` still reported such a payment as cancelled, because it discards the changes of its check.
It now keeps the fact that the check has ended a payment: `device_reports_no_row_of_an_unnumbered_wallet_as_cancelled`.
The same happened while that transfer was only locked, so a device now compares its outputs when it adopts the lock: `device_cancels_no_payment_that_an_unnumbered_wallet_has_locked`.
