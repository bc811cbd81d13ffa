# A payment was reported as never made, and was made

Models that tested release 0.5.0 found these. Each report rested on evidence that was old, or that blocked nothing.

| symptom | cause | fix |
| --- | --- | --- |
| A backup reported `expired` or `cancelled`, and a gateway then submitted its lost copy's transfer | The check's query has round 0, and accepted any answer with a higher promise. Those have no nonce, so the gateway replayed old ones | Only a grant of the query's own ballot counts. After an earlier query, it is repeated with a higher nonce |
| The same, after a delayed second phase and with an honest gateway | The check ignored a promise without an accepted transfer | Any promise above round 0 makes the wallet close the slot |
| A backup made a payment that its newer copy had cancelled | The cancellation of an unsigned payment left nothing on the account | It waits for a marker: the wallet's next transfer, or a closed slot if it is idle |
| An open wallet called a request `expired` that another device had paid | Its check for a newer copy held for good, so it sent nothing | An expiry waits for the next transfer or a preflight |
| Another device's fence ended 100 stored payments of a closed wallet, and no call failed | A closed slot names no author, so the wallet dropped them as `indeterminate` | They stay `Blocked` outside the queue |
| `cancel_payments` succeeded for a key that only another, offline device held | An unknown key without a matching transfer counted as cancelled | A store that knows of another device reports it as `indeterminate` |

## Options

| option | why not |
| --- | --- |
| Repeat the query with a higher round | A quorum's promise does not stop a later ballot from completing what one silent validator has accepted |
| Close a slot at once for each cancellation, while the queue waits | Cancellations that arrive faster than four round trips would stop all payments, and each would end the slot's ownership |
| Close a slot for each expiry | The same, and a backup has the expiry time anyway |
| A payment to itself as the marker, with a hash of the key | It would tell a cancellation from a fence, and name expired keys to other devices. But histories, feeds and webhooks would show it as a payment |

The queue is positional: a transfer holds its first payments. So the payments that wait for evidence or for the user are detached from it.

**Tests.** `quorumpay_model::unpaid_reports` has a counterexample without each of five rules. `crates/wallet/tests/machine/unpaid_reports.rs` has each trigger. The simulator now restores backups of numbered stores
while the lost store's requests are in transit, and checks that nothing reported as expired or cancelled is certified. Without the marker, seed 215 fails that check.

**Cost.** Without a quorum, an open wallet no longer reports `expired`, or `cancelled` for a stored payment: the calls end with `timeout` and `unavailable`. An idle wallet's cancellation takes four more requests
and a sequence number, and blocks the stored payments of the key's closed stores. Its expiry takes one preflight. A busy wallet sends no more requests, and reports after its next transfer.
With 4 validators on 4 cores of a busy machine, `wallet cancel` of an unsigned payment took 0.07 to 0.15 s instead of 0.03 to 0.11 s, in six runs each.

**A mistake in the fix.** A poll could end a blocked payment whose cancellation was waiting for evidence, and the idle wallet then ran no step that answered the call. Python's
`test_payment_behind_a_missing_transfer_is_blocked` hung. The dispatcher now runs another step at once.

**Another.** Seed 1511 gave a backup a cancellation and its newer copy's transfer in one lookup. The caller got `Blocked` for a payment that the same step had ended as `Indeterminate`. The poll now reports only
payments that are still blocked: `backup_reports_no_payment_as_blocked_that_the_same_lookup_ends`.

## What is left

- No transfer names an expired key, so another device pays it when the user repeats it there: `known_issue_second_device_pays_a_key_that_has_expired_on_the_first`.
- An address without a credit closes no slot: `known_issue_snapshot_makes_a_payment_that_was_cancelled_before_the_first_credit`. A copy with another identity [blocks it](backup-makes-a-refused-payment.md).
- A store [still reports an unknown key as cancelled](key-is-ended-on-another-device.md) if the device that holds it has never paid.
- A refusal, as for insufficient funds, leaves no marker, so such a snapshot can make that payment after a credit too.
