# Payment requests, refunds and webhooks

A model's trial of 0.4.0 as a merchant found no format for a request, no notification but a hand-written polling loop, and a wallet that refunded 500 for a payment of 0.01.

## What identifies a request

| the idempotency key covers | a checkout page that is reloaded with a new deadline | a new attempt after an expiry |
| --- | --- | --- |
| The whole URI | Pays twice | Works |
| Address and reference (chosen) | Returns the first receipt | Needs a new reference |
| Those, and a counter that an expiry advances | Returns the first receipt | Works |

The third needs a chain of lookups in the wallet, and makes `expired` no longer final for a reference. The second adds no rule to the wallet, and fails toward not paying. Test networks share an
address prefix, so the URI also carries 8 bytes of the network id.

## Where the refunded total lives

- **In an indexer's history, by memo.** It covers every device, but an indexer lags and can omit, so the limit would depend on an untrusted server.
- **As a counter in the store.** Each of the ways in which a payment fails would have to decrease it.
- **As a list of the refunds' keys (chosen).** The total is computed from their current statuses, so no failure path changed. The list is committed no later than its payment.

Another store's refunds are unknown by key. Importing them into the list would need a read for each imported output, which stores that fetch in batches must announce. A mark needs
only a write, and turns the next refund of that payment into `possible_repeat`.

The first version read the mark only when it registered a refund. An idle device learns of the other's transfers later, just before it signs, so two devices that took turns refunded 8 and 8 of a
payment of 10 on a devnet. The mark is now part of the check for repeats, and a followed refund ends the unsigned refunds of its payment. Only a memo with a transfer id counts, so that devices can share others.

## One reader for three languages

The verification moved from the command line to `indexer-client`, behind a trait for the I/O. The SDKs' hosts push a response's chunks without flow control. Adding that would
change both hosts, and a request per event would cost a connection each. The core instead buffers 32 events and then reconnects to the same indexer: another one may repeat a whole backlog.

## Webhooks

- **A separate process**, so that an indexer makes no outgoing request to a merchant, and the sender need not trust it.
- **An outbox, not only a cursor.** With a cursor alone, one payment that the receiver rejects holds back all later ones, and a long outage outlasts the indexer's retention.
- **No last attempt.** The specification suggests disabling an endpoint after days. A dropped payment is worse than a request every 10 minutes, and a restart serves as the manual replay.
- **The schedule is in memory**, so a failed attempt costs no write.

With a development build, 4 validators and 10 cores, 20,100 credits in a few large transfers gave, in three runs: 10,332, 7,488 and 8,797 webhooks/s, and in Python 26,454, 25,921 and 20,728 feed payments/s and
21,568, 16,632 and 17,511 history entries/s. Six SIGKILLs, each 0.4 to 1.4 s after a start, lost no webhook, and took 62,448 requests. Credits from many batches of 40 validators cost more to verify, and were not measured.
