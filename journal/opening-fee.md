# The opening fee

## Problem

One transfer pays 4,096 new addresses one base unit each. So one coin opened a million accounts, and about 155 coins filled a validator
of 16 GB. Accounts cannot be deleted, because a reset sequence would make old certificates valid again.

With the fee, that loop opens 4,096 accounts and its other 244 transfers are refused (`one_coin_cannot_open_a_million_accounts`, four validators).
Nothing here was timed, because the machine was shared.

## Where the check is

Whether a recipient exists differs between validators, so it can be no part of the apply rule. It is checked where a new lock is taken:
after the signature, so that a forgery cannot drain the allowance, and never for a repeated vote. The precheck has already looked up each
recipient, and the lock entry reads the same slice next. An ordinary payment therefore adds no lookup to the state thread, only a test of that slice and of two empty index sets.

Recovery adopts every reported lock without the check, because a forgotten vote may be in a certificate.

## The allowance

| refill | accounts per year | memory, at 103 bytes each | verdict |
| --- | --- | --- | --- |
| 1 per second | 32 million | 3.2 GB | The first choice, until the factor below was calculated. |
| **1 per 10 s** | 3.2 million | 330 MB | Chosen. |

f + 1 acceptances admit a transfer everywhere, so a sender who picks validators gets n / (f + 1) allowances: 2.9 at n = 40. With f validators that
accept everything it gets 27, or 9 GB per year. A faulty validator can also report unpaid locks to one that recovers, and have them endorsed without
any allowance. Both need validators to collude, and show in `account_count`. Neither is prevented.

The `Budget` of `sansio` admits work of any size while its balance is positive. One transfer could then leave a debt of 11 hours for everybody, so the
allowance is a strict token bucket.

## Half-locked transfers

Allowances run out at different times. With more than f locks, a sender could neither complete a transfer nor replace it.

| option | verdict |
| --- | --- |
| Exempt what a validator's own relay submits | One lock would be enough to open the accounts everywhere. |
| A new request with a transfer and f + 1 votes | Votes add up only within a batch, so it would have to restate the batch. |
| **A vote list in `PartialVote`** | Chosen. The driver already asks refusers again in the same batch, and relays run that driver, so they needed no change. |

The driver verifies the votes first, because a validator charges an invalid signature to the connection. It sends them only to validators that
gave this refusal, so a false one makes work for its author alone. It reports the refusal once the connected validators cannot give f + 1
acceptances. While a silent one could still be the last of those, the result is `pending`.

## Wallets

| how a wallet recognizes its fee output | verdict |
| --- | --- |
| It is the last, and pays the fee account | So does a redemption, and the fee account can change while a transfer is pending. |
| A stored flag | Missing after a restore, and on another device. |
| **A reserved memo** | Chosen. It costs 21 bytes per transfer with a fee, and labels the entry in every history. |

The first payment to an address takes one more round trip. Existing recipients are in the wallet's store and not in memory, because a phone
opens its wallet for each payment. A wallet needs q valid replies before it pays, so a gateway cannot cause a fee by withholding replies.

## Recipients of small order

Under ZIP 215 anyone can sign for the 14 encodings of the 8 points of small order. Wallets refused them already, but a client of the HTTP API did not.
Rejecting them in the decoder would invalidate old certificates, and a gateway that called them `invalid` would say so of a transfer that is final.
So this is admission too. The worker that verifies signatures compares each recipient with seven y coordinates. Bytes that are no curve point are
admitted: finding those costs a decompression per output, and nobody can spend from them.

A wallet that signed such a transfer before the upgrade, and got at most f locks, keeps resending it, and cannot pay until slots can be released.
