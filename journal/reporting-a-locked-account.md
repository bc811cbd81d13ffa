# Reporting a locked account

## Problem

After two wallets had split the validators' locks, `balance` showed the money as usual. `restore` timed out as `unavailable`, `pay` and `resume` asked for a
restore, and `pending` listed nothing. No message said that the account was locked.

## Evidence

Nothing proves that a lock is permanent: a faulty validator may have voted for both transfers, and someone may hold that certificate. So the error states
what is proven, names both transfer ids, and a restore checks again.

| rule | verdict |
| --- | --- |
| A gateway refuses a transfer for `equivocation` | It proves two signatures, but one validator's conflict suffices, and the other transfer usually completes. |
| Two transfers with the account's signature, in an open slot | Nobody can forge it. But after a 3 to 1 split it holds for the moment before the certificate is applied. |
| **That, and the validators' direct replies leave no transfer a quorum** | Chosen. With f liars, an honest validator still opposes each transfer. |
| **That, more than f signed locks, and both transfers refused** | Chosen for gateways and abstentions. A signed slot state does not name its lock, so it cannot be counted. |
| Validators sign the id of their lock | It would make the third rule work through gateways. It needs a new request on three interfaces, and was not built. |
| A public flag in account reads | Would warn payers too, but discloses to anyone that an account has pending transfers. Rejected. |

The fourth rule trusts unsigned refusals, but only for an account that has really signed twice. Python and TypeScript submit to every gateway, and Rust changes its
route after each refusal, so a reachable honest route completes a transfer that can complete. The wallet submits the second transfer only after the first is refused,
and gateways list the one with more locks first.

That argument was wrong for a slow validator: see [A slow validator looked like a lock](bugs/slow-validator-looks-like-a-lock.md).

## Design

The verdict treats the store as outdated, and is stored with its sequence. So `pending` needs no network, and the verdict lapses when that slot closes. One function
replaces the two errors that advise a restore. `wallet balance` has no store, so it signs one slot query, and asks the validators directly only if no quorum is unlocked.

## Limits

- `wallet balance` submits nothing. Behind a gateway it can therefore only warn of the conflict, and it checks an encrypted key only with `QUORUMPAY_PASSPHRASE`.
- A payer gets no warning.
- If more than f validators [withhold the account](../docs/reference/recovery.md#withheld-accounts), reads fail and there is no verdict.
