# A copy made an ended payment, because a fact about its marker was not stored

Models that tested the [markers](../../docs/reference/wallet.md#cancellation) found the first two cases. The third came from reading the code, and the fourth is a counterexample of `quorumpay_model::backups`.

| symptom | cause | fix |
| --- | --- | --- |
| A store got a device number, and later cancelled a payment. Its backup paid it | The change of the number revoked one slot, and another device's transfer took that. Nothing tried again | The store records that its transfers are no markers. Its next cancellation closes slots until one is cancelled |
| A repeat gave a payment an expiry time, and the reopened wallet reported `expired`. A backup from before the repeat paid it | Only memory held that the report needs a marker | The store records that it has such a payment. After an opening, each of its expiry times then needs a marker |
| A backup found the newer copy's slot revoked, was restarted, completed the cancellation, and paid | A revocation from before the opening counted as the store's own | Only a ballot that finds the slot undecided makes the decision its own, and that is stored |
| Of two copies, one got a number. The other cancelled their common payment, and the first paid it | The marker was a transfer with the former number, which looked like another device's | The store keeps its former number while it holds payments, and such a transfer blocks them |

All four facts are one value, `BackupDifferences`, which a store without payments neither reads nor writes.

| rejected | why |
| --- | --- |
| Repeat the revocation at the change of the number | A closed slot blocks the payments of the key's closed stores, and most renumbered stores cancel nothing |
| A flag in each payment's status | Release 0.5.0 could not decode it, and instances of a wallet service share a store during an upgrade |

**Tests.** In `crates/wallet/tests/machine/`: `new_device_number_needs_a_closed_slot_after_another_device_has_paid_and_a_restart`, `backup_makes_no_payment_that_got_an_expiry_time_before_a_reopening`,
`backup_that_restarts_while_it_completes_a_marker_makes_no_cancelled_payment` and `store_with_a_new_number_makes_no_payment_that_its_copy_has_cancelled`. The model has 577,155 states, and a counterexample without each rule.
`random_copies.rs` takes the same steps with the real wallet, beside outages and restores. 10,000 seeds passed, and it keeps 200.

**Cost.** No request for a payment. An opening with stored payments reads one more value. A store of 0.5.0 that is upgraded in the middle of closing a slot blocks its other payments until they are repeated.
