# Encodings for releases, account signers and validator key versions

None of these is built. This entry shows that each fits the formats of 0.3.0 as an addition, so that no transfer id, signature,
certificate or stored byte has to change again. Sizes are calculated. The designs were checked by reading the decoders, and not modeled.

Kind 2 is now the cancellation, without a reserve: see [expiry-servers.md](expiry-servers.md).
[The entry on slot operations](slot-operation.md) lists the code that a further kind of leaf changes.

Each addition uses a value that today's decoders reject, and `kinds.rs` has a test that they do.

## Releases and signer changes

Both take a slot, are voted on in a batch, and are archived. So they are further kinds of the same leaf:

| kind | header | body | in place of `output_root` in the id | compact shape |
| --- | --- | --- | --- | --- |
| 2, release | `output_count` 0 | `reserve: varint` | `H(release, reserve: u64)` | 16,384 |
| 3, signer change | `output_count` 0 | `Signers` | `H(signers, Signers)` | 24,576 |

`Signers` is `threshold: u8`, `key_count: u8` and the keys in ascending order, with 1 <= threshold <= key_count <= 8 and no key of
small order. The two hash domains take the next free numbers. Batches, votes, records and `Certificate` do not change. An output count of 0
leaves no valid `output_index`, so neither kind can have a `PaymentCertificate` and pass for a payment.

Neither has a nonce. Two devices that release one slot with one reserve should share an id, and no receipt depends on it.

| rejected option | why |
| --- | --- |
| A release as a transfer to a reserved address | A verifier of 0.3.0 would accept it as the slot's one final transfer, although a late transfer can still be paid from the hold. |
| A signed message of its own, outside batches | A second vote, certificate, archive and catch-up path. |

## Claimed signers

A signed transfer states the signers that it claims. The choice is whether the id covers them.

| option | verdict |
| --- | --- |
| In the id, as another kind | Every payee's verifier must be upgraded before any payer rotates a key. Each such transfer keeps 32 more bytes in every archive, for a value that applying never checks. |
| **Outside the id, like the signature** | Chosen. A payment of a 2-of-3 account has an ordinary certificate of kind 1, which 0.3.0 verifies. |

In a `SignedTransfer`, bit 7 of the kind byte says that an `Authorization` replaces the signature. The bit is not hashed.
`Authorization` is `Signers`, a `u8` mask of exactly `threshold` keys, and their signatures of the id in key order. An account whose signers
are its address alone must use the plain form, so the encoding stays canonical and an ordinary payment gains no byte. A rotated single key
costs 35 more bytes, and 2 of 3 cost 163. The log needs a new lock entry, because today's has one signature per transfer.

The price: anyone can authorize another's id with signers of their own, and that passes a gateway's stateless check. The driver joins
submissions by id, so it must then join them by id and `H(signers, Signers)`. Otherwise a forged copy gets the real one refused.

Holds and signers change a checkpoint's row, which is what `CheckpointVersion` is for.

## Validator key versions

An incarnation becomes (key version, recovery count). [key-changes.md](key-changes.md) has what was built.

| option | verdict |
| --- | --- |
| The high bits of today's `u32` | A leaked key can already have announced any value. Its votes, in valid certificates, would then name a key that does not exist. |
| A new field in every `Signed<T>` | Changes every stored vote. |
| **An escape in the view entry** | Chosen. No entry has incarnation 0 today, so `validator: u8`, `0: u32`, `key_version: varint` (at least 1), `recovery_count: u32` is free. |

A vote and a checkpoint signature cover their signer's own view entry, so they bind its key version and tell the verifier which key to use.
Version 0 keeps its bytes, and an `Announcement` uses the same escape. Statements without a view, such as reads and slot states, have no place
in certificates: the next wire version adds the key version beside `signer`, and hashes it when it is above 0.

A key change is `seat: u8`, `key_version: varint`, the new key, its signature of `H(key change, network_id, seat, key_version, key)`, and q approvals of that
hash. A certificate file of version 3 appends the key changes that its votes need, so it still verifies offline against the genesis network file.
This is the one addition that payees must upgrade for, and only before the first key change.
