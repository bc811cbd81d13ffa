# Release 0.5.0 paid a blocked payment's key, and the next release paid it again

A model that tested a wallet directory with both releases' command lines found this, before the release.

**Symptom.** Another device's cancellation had blocked a stored payment. `wallet pay` of 0.5.0 with the same idempotency key paid it, and `wallet resume --allow-repeat` of the new release paid it again.

**Cause.** A blocked payment, and one that awaits the evidence of its cancellation, is stored outside the queue, in entries that 0.5.0 does not read. The store's version was unchanged, so 0.5.0 took the key for unused.

**Fix.** The store has version 5 while it has such a payment, and returns to version 4 with the end of the last one. So instances of a wallet service can still be upgraded one at a time.

**Test.** `store_has_a_version_that_release_0_5_0_refuses_while_a_payment_is_blocked` in `crates/wallet/tests/machine/unpaid_reports.rs`.

**Cost.** A commit that changes those payments writes one more entry of 4 bytes. Release 0.5.0 cannot open the store meanwhile.
