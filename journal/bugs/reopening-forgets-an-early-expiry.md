# A backup made a payment that had expired early

**Found by** a model that tested the expiry margin before its release.

**Symptom.** The margin ended a payment 10 s before its time, and the wallet was closed before its next transfer. The reopened wallet reported `expired`, and a backup of the store then made the payment.

**Cause.** Only the wallet's memory recorded that the report of such a payment needs a marker.

**Fix.** The first poll requires a marker for each stored payment that has expired although its time is in the future. After that time no backup makes it.

A reopening also forgot that a repeat had shortened a payment's lifetime. [One stored flag](backup-misses-a-new-number-or-expiry.md) now covers both, and has replaced this fix.

**Test.** `backup_makes_no_payment_that_expired_early_before_a_reopening`. **Cost:** one pass over the queue at each opening.
