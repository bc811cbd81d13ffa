# An indeterminate payment is made later

**Symptom.** A model that tested the Python SDK listed no indexer, and reopened a device after another had paid twice. Its payment got `indeterminate`, with the
words "this copy will not make it". It restored with an indexer, saw no credit, and paid under a new key as the error advised. The payee received both, in 4 of 4 runs.

**Cause.** Such a payment now stays queued, so that an indexer's outage cannot delete it. The error still described a payment that had ended.

**First attempt.** We only reworded the error. A program still could not tell a queued payment from an ended one, `cancel_payments` returned normally for a
payment that another copy had made, and a repeated call for a payment of an earlier opening never returned.

**Fix.**

- A queued, unsigned payment has its own status and error, `Blocked`, in any opening and also when a restore ends.
- The same mistake affected a device's signed payment: after `Indeterminate`, another device's certificate made the wallet sign it again. The store now
  counts those payments. They can still get their receipts, but that certificate ends them and frees their keys.
- `cancel_payments` drops a payment that an unknown transfer may have made, and then fails with `Indeterminate`. That includes an indexer's outage.

Reusing `timeout` would make a retrying program spin, and `possible_repeat` says that nothing is queued.

**Tests.** The last four in the wallet's `pruning.rs`, which all failed before, and `test_payment_behind_a_missing_transfer_is_blocked`.

**Cost.** A new error code, where 0.3.0 deleted the payment with `possible_repeat`.

## A backup cancelled a paid row

A model that tested the clients read that `wallet cancel` used no network, so a backup reported rows as cancelled that the newer copy had paid. An SDK did the
same before its first state query. Both now drop the payments, and then look for unknown transfers. A device's command fetches the certificates, to exclude other devices.
Tests: `backup_reports_no_paid_row_as_cancelled` and `test_backup_reports_no_paid_order_as_cancelled`.

A model that reviewed this got `cancelled` for a paid payment in four more ways, all online. The SDK took any obstacle for an outage, even behind a used slot.
The command ignored locks. A device ignored proposals. And the call that waited for the payment got its result before the check.

**Cause.** The handle and the command each had a partial check, and the machine reported the cancellation without either.

**Fix.** The machine has the only check, in `copy_check.rs`: a dropped payment is stored as indeterminate until validators show no certificate, lock or proposal of
another copy. A device reads proposals with a first phase of round 0, which preempts no ballot. Tests: `cancellation_is_indeterminate_once_a_newer_copy_has_sent_the_payment`
cancels in a backup after each action of the newer copy; also `cancellation_that_a_crash_interrupts_can_be_repeated` and `test_key_is_reused_during_its_cancellation`.

**Cost.** Payments wait during the check. Offline, it takes up to four attempts. A device's first cancellation needs a signature and a request to every
validator, and is `indeterminate` if its signer is down or validators run 0.3.0.

That design had [further bugs](cancellation-before-its-check.md), and is replaced.
