# Validators sign the opening fee

## Problem

The network id covers neither `opening_fee` nor `fee_account`, and wallets paid what their network file said. With a file that had the right id, a fee of 998
and another account, a payment of 1 took all 999 coins of a wallet, with exit code 0. For the same reason an SDK could pay no fee at all with a parsed file.

## Options

| option | further requests | verdict |
| --- | --- | --- |
| Cover the fee with the network id | None | Changes the id of every network, and so every signature. The fee could never change |
| A maximum fee in the wallet | None | Bounds the loss, but anyone can still collect the fee, and the opening stays unpaid |
| A signed query for the fee alone, cached for a minute | One round trip and n signatures for each CLI payment that opens an account | Needs a further wallet action, a clock and an expiry |
| Reserved addresses in the existing signed read | None | Needs no new message, but disguises the terms as account states |
| **A read of recipients that also states the fee** | None | Chosen |

A wallet pays a fee only after a quorum's read has failed to prove the recipient's account. `ReadRecipients` replaces that read, so the terms arrive with the
only evidence that can require them, under the same nonce and signature. Nothing expires, and there is no cache. A reply has one byte for each address, not an account's state,
so it needs no partial form for withheld accounts either. A batched proof of absence can replace it, if its signed statement also has the terms.

## Rules

- The terms need f + 1 equal statements, so an honest validator charges them. A quorum has that many unless the fee is changing. A gateway then waits up to 1 s for
  further replies, and the wallet retries.
- If two terms have f + 1 statements, the wallet pays the higher. Validators accept an excess, and the lower might be backed by f liars and one outdated validator.
- The network file still says which payments need no read. Otherwise a network without a fee would pay a round trip for each new recipient. A false file
  can thus cause an unpaid opening, which waits for the allowance, but no loss. Its endpoints could already stop the wallet.
- A file without `fee_account` now causes the read, so a wallet with a file from before the fee pays correctly.

The earlier objection was that validators of 0.3.0 sign no such statement. Wallets are upgraded after validators and gateways, so there is no fallback.

## Tests

`fee_in_the_network_file_is_not_paid`, `fee_needs_more_than_f_equal_signed_statements`, `altered_network_file_does_not_change_the_fee`, and both SDKs' tests of the opening fee.
