# `cancelled` and `not_sent` need evidence

## Problem

Both results tell a program that an order is unpaid. A backup that reached no quorum gave them for orders that its original had paid: on
real processes, four paid payroll rows were `cancelled`, and a paid key was `not_sent`. A backup without a device number did the same if its
gateway dropped only the proposal query, because that looked like validators of 0.3.0.

## Options

Offline, a backup and an only copy have the same store and inputs, so they must get the same answer.

| answer | verdict |
| --- | --- |
| `cancelled`, `not_sent` | False for the backup. It was the rule of 0.4.0. |
| `indeterminate` | [Tried](bugs/cancelled-order-is-paid.md) [twice](bugs/offline-backup-reports-not-sent.md). It is permanent and asks an only copy for a restore. |
| **`unavailable`** | Chosen. It is true for both: this store does not pay, and the network decides the rest later. |

## Rule

Either result needs `CopyStatus::Verified`. That replaces the status `ProposalsUnread`, the error `UnfetchedTransfers` and the exception for 0.3.0.

- An unconfirmed cancellation stays in the stored status `Cancelling`. It holds its key, so a retry of the payment cannot pay, and the check repeats until a
  quorum answers.
- A payment with a deadline is stored when its cancellation needs a check. Otherwise it would expire as `unavailable`, whose documented retry pays.
- The certificate of a transfer that the wallet has built since its opening also verifies it, because no earlier copy can have passed that slot. So a
  wallet that has paid once still gets both results offline, without a request.

## Cost

- A wallet that has not paid since its opening usually gets `unavailable` at a timeout, even if it has read its state: that read shows no proposals. The
  command line opens the wallet for each command, so exit code 14 is now rare.
- A wallet makes no other payment while a cancellation is unconfirmed. Offline it could make none anyway, but an exclusive wallet now also waits
  behind a gateway that drops only proposals.
- No check covers a copy that pays after it.
