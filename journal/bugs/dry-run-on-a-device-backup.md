# A dry run on a device's outdated backup reported paid rows as unpaid

**Found by** a model that tested the clients. The real run exited with code 9, as did the dry run of 0.3.0.

**Cause.** To [stop a false error](false-wallet-errors.md), a device's dry run ignored the account's later transfers, although a newer copy may have made one.

**Fix.** It reads them with the check for copies, in memory, and then applies the real run's rules for outdated copies and repeats.
Test: `two_devices_make_equal_payments_without_a_restore`.

**Cost.** Each dry run of a device downloads the transfers that its store lacks, and exits with code 9 if it cannot.
