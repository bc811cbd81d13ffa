# A payment was made after its cancellation

A model that tested release 0.5.0 found these.

| symptom | cause | fix |
| --- | --- | --- |
| `cancel_payments([signed, unsigned])` raised `unavailable` or `already_signed`, and the wallet then paid the unsigned payment, if that had a timeout | The request was recorded only for stored payments. The loop over the others came after two early returns. A final key also returned before anything was recorded | `prepare_cancellation` marks every named payment and cannot refuse. Errors are computed afterward |
| `wallet cancel --all` exited with 0, and a signed payment was made later | It selected only unsigned payments, from before signed ones could be cancelled | It selects all |
| `wallet cancel A typo` left A to be paid | The same early return | A is cancelled, and the exit code is still 3 |
| The repeat of a cancellation raised `indeterminate` once another device had sent two unrelated keys in one transfer | That transfer's tag matches every key, and was tested before the record of the cancellation | The store keeps each tag's last sequence and each cancellation's, and compares them |
| Two concurrent calls raised `stopped` | The prefetch skipped keys that the first call was about to free | It covers every key |
| `wallet cancel` printed `cancelled` for a payment that ended as expired, and had one exit code for a final payment and a typing error | It printed the request, not the result | Exit codes 16 and 17 |
| With 13 of 40 validators that overstate balances, no cancellation on an empty account ended | One nonzero read made the wallet query the proposals, which validators do not answer for an empty account | If at most f reads are nonzero, a preflight asks a quorum to sign a balance of exactly zero |

**Wrong guess.** Counting q zeros among the signed reads seemed enough. A gateway returns the first q reads, so f fast liars always leave too few.

**Tests.** In `crates/wallet/tests/machine/cancellation.rs`: `unsigned_payment_with_a_timeout_is_not_made_whatever_happens_to_the_other_named_payment`,
`cancellation_is_repeatable_until_another_device_may_have_paid_its_key` and `validators_that_overstate_an_empty_balance_do_not_prevent_a_cancellation`.
For the command line: `pending_lists_payments_and_cancel_all_ends_the_signed_one_too` and `cancel_reports_a_payment_that_has_expired`.

**Cost.** No request is added to a cancellation without liars. The store gets one more entry for each distinct tag of another device, and for each cancellation after the first such tag.
