# The price of an open slot's bytes

## Problem

A validator keeps up to three transfers for an open slot: the two of a proof, and a lock. Nothing bounded their size. On release 0.4.0, 20 accounts
with 0.01 coin each sent `SubmitProofs` with two unfunded transfers of 4,096 outputs, and the lock archive grew by 844,000 bytes per account.
That is 1 TB for about 12,000 coins.

Requiring funds does not help, because 4,096 outputs of 0.000001 cost 0.004. A vote request reaches the same archive as a lock, and as a refused conflict.

## Options

| option | verdict |
| --- | --- |
| Store a `TransferProof` of about 100 bytes in place of each transfer that is not the lock | It bounds proofs, but not locks. Slot queries could no longer return the `EquivocationProof` that relays and wallets of 0.4.0 decode, and the log, the archive and its repair would need a second kind of entry. Not built. |
| One `opening_fee` of balance per 512 encoded bytes | It needs the encoded length on the vote path, and in a wallet while it selects outputs. Not built. |
| **One `opening_fee` of balance per 4 outputs, for locks and proofs alike** | Chosen. No format or message changes, and a transfer of up to 4 outputs costs one comparison. |
| That rule without an allowance | A wallet of 0.4.0 that pays 4,096 tiny amounts from a small balance would sign a transfer that no validator locks. |
| A token bucket as that allowance | Honest transfers that settle at once would drain it. Charges are therefore refunded when their slot is applied. |

With the rule, the same 20 requests store nothing. Three covered transfers take at most about 1.7 KB per 0.01 coin, so 1 TB needs 6 million coins that cannot
be spent meanwhile (calculated).

## Why a proof may be dropped

No vote or report depends on a stored proof, so the model is unchanged. Relays and gateways find a conflict in the locks of other validators too, and
`ApplyPayment` needs only the f + 1 honest locks of a certified transfer. A covered lock is covered in a proof as well, because the balance of an open
slot never falls. An abstention keeps its transfers, whatever their size.

## Settled entries

The lock archive was compacted by entry count alone, so each small permanent lock let two settled transfers of any size stay. A pass now also starts when the
older segments exceed twice the bytes of the last pass plus 512 per open entry. A restart forgets that figure, which may cost one needless pass.

## Cost

- An equivocation between uncovered locks gets no proof. [Relays must not depend on one](bugs/completion-of-large-transfers.md).
- Anyone can exhaust the allowance with 64 accounts. Current wallets split their payments and do not need it. Others then wait, or add at most 10.24 coins.
- With f validators that endorse everything, each honest validator's allowance admits a transfer everywhere, as for openings.
