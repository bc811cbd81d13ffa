# A second device paid a payroll, a request or a refund again

Models that tested release 0.5.0 found these.

| symptom | cause | fix |
| --- | --- | --- |
| After a Ctrl-C or a freeze on one device, another completed the stored proposal, paid its own corrected rows too, and exited with 0. Or the first device's `resume` paid its queued rows | The payroll's check ran once, before the rows were queued. A followed transfer ended only equal outputs with a matching tag | Each followed transfer is compared with the queue by the payroll's own rules. A dry run shows a stored proposal |
| A device that was restored later paid a run again with another amount | A restore kept only outputs | It also keeps each recipient under its transfer's tag |
| A key or a request was paid again with another amount or memo | Only equal outputs matched | The same entries |
| Confirmed partial refunds on two devices returned 130 of 100 | The total was per store | A confirmed refund counts the other stores' final ones, and a newly followed one voids the confirmation |
| The loser of a race exited with 9, and was told to restore | A stored payment that may be a repeat ended as `Indeterminate` | It ends as `PossibleRepeat` |
| The uppercase form of a request was paid under another key | The key hashes the reference's bytes | That form is refused, because the payee could not match it either |

## How wide a match can be

A transfer of one payment has 15 bits for its key. The shares are computed.

| rule for the same tag and recipient | distinct payments that it refuses |
| --- | --- |
| Any amount and memo, for good | 26% after the other device has paid that recipient 10,000 times |
| The same within 32 transfers | Up to 0.1% each. The SDKs' test of 400 alternating payments would fail in about one run of five |
| Chosen: for good for payroll rows and requests; within 32 transfers for an equal memo, and for an equal amount unless this store pays that amount too | None in a series with distinct memos. Up to 0.1% for two devices that pay one recipient with one memo |

So a key is still paid twice if both its amount and its memo change, or one of them does after 32 further transfers. Only a transfer kind with a longer hash closes that, and it would stop every payee
of 0.5.0. `known_issue_second_device_pays_a_key_whose_amount_and_memo_have_changed` shows it.

**Tests.** `crates/wallet/tests/machine/repeats.rs`, `confirmation_does_not_cover_a_refund_that_the_device_has_yet_to_follow`, `uppercase_form_is_refused_only_if_its_reference_may_have_changed`
and `second_device_reports_a_paid_request_with_a_deadline_as_a_possible_repeat`.

**Cost.** No request is added, and a store with one device does no more work. Otherwise each followed output of a single key takes a second entry, and each new payment one more read. A confirmed refund
of a payment that another store has refunded reads the list of all such refunds.
With one device, 4 validators and 4 cores of a busy machine, a payroll of 1 row took 0.05 to 0.10 s instead of 0.04 to 0.13 s, and one of 4,000 rows 0.17 to 0.31 s instead of 0.14 to 0.33 s, in six runs each.
