# A key was ended in one store, and paid by another device

A model that tested release 0.5.0 found the second and third case. The first came from reading the code.

| case | state |
| --- | --- |
| An open wallet cancelled a key that it lacked, and that a new device had just paid. The call succeeded | Fixed |
| A store cancels a key that only a device without any transfer holds. The call succeeds, and that device pays | Open: `known_issue_store_cancels_a_key_that_only_an_unseen_device_holds` |
| A payment has expired, and another device gets its key with a new expiry time, as from `--expires-in`. It pays | Open: `known_issue_second_device_pays_a_key_that_has_expired_on_the_first` |

## The fix

A wallet that had verified that it has no newer copy answered for an unknown key without a request. It now reads the account first, as for an expiry. The other device's transfer then makes the result `indeterminate`.

**Test.** `open_wallet_does_not_cancel_a_key_that_an_unseen_device_has_paid`. **Cost.** An idle wallet sends one preflight, and without a quorum the call gives `unavailable`. The repeat of a cancellation sends none.

## Why the others stay

Devices share only the account's slots, and a store cannot know that its key has no other device, because an import need not be reported to it. So compare two executions:
the first store has ended the key, or has never had it. The second device must pay in the latter. It can refuse in the former only if the first store has written the key to the account, and **every** wallet must do so at every such end.

| carrier | why it fails |
| --- | --- |
| A cancelled slot | Its certificate has no byte of the owner's choice. Refusing new keys after any cancellation would refuse the new attempt that an expiry advises |
| A ballot's nonce | Validators keep only the highest ballot of the open slot, so the next one erases it |
| A cancellation with a list of keys | A new kind of record stops every relay, indexer and wallet of 0.5.0. Each expiry would also close a slot, which [stopped busy wallets](busy-wallet-never-pays-again.md) |
| A payment to the account itself, with the key's hash as its memo | It is the only durable one. But histories, feeds and webhooks would report a payment for each expiry, also of accounts with one device. An empty or frozen account cannot make it |

For an address without a credit no carrier exists, so no fix is complete. The last two would be partial, and were not built. Failing every cancellation of an unknown key would be true, but an application could then not
end an order whose call a crash has lost. The command line and the wallet service do refuse such keys.

## Failed attempts

**Fail closed after a closed slot.** In a prototype, every expiry closed a slot, and a device gave `possible_repeat` for each new payment within a window of sequences after another store's cancellation.
Two numbered devices took 1,000 steps against 7 validators in virtual time. In 17 of them a payment expired on the first, and the second repeated its key 0 to 7 steps later. The rest were distinct payments.

| window | repeats refused, of 17 | distinct payments refused, of 983 |
| --- | --- | --- |
| No rule | 0 | 0 |
| 1 | 2 | 11 |
| 8 | 17 | 71 |
| 32 | 17 | 220 |

A window covers only repeats that fall inside it, and refuses every other payment there too. A fence is such a cancellation as well, so with a window of 1,
`simultaneous_phones_pay_equal_outputs_under_distinct_keys_without_a_confirmation` and `three_phones_pay_each_key_once_in_any_interleaving` already fail. That is ordinary work.

**The key in a ballot's nonce.** A second device can read the first one's nonce with a lower query. It was gone after one further query, as a second expiry sends, and after one payment.
That would pass a test that repeats the key at once, add a round trip to every payment, and protect no account that is in use.

A repeat with the same absolute expiry time, as from an SDK or a payment request, expires on any device.
