# Transfers of kind 1

## Problem

Two open wallets on one key each paid a shop 5.00. Both signed the same bytes, both got a receipt, and the shop had 5.00.
And an employee recovered a colleague's salary in 1.8 s of Python, by hashing guesses against the first hash of its own `output_path`.
Both faults have one cause: everything that an id or a leaf hashes can be predicted.

## Options

Sizes are calculated from the formats. Nothing here was timed, because the machine was shared.

| option | cost for one payment | verdict |
| --- | --- | --- |
| An extra output of one base unit to the sender, with a random memo | A second credit, and two more hashes | It needs a spare base unit, shows in histories, and hides no salary. |
| A 16-byte salt in each output | 16 bytes on the wire and in every archive, which doubles a compact transfer. The leaf grows from 41 to 57 bytes: a second SHA-256 block | Too much for the case that has no other output to hide. |
| **A 4-byte nonce with one output, and one 16-byte seed with several** | 4 bytes. The id's message grows from 108 to 112 bytes, of the 119 that two blocks hold | Chosen. A payroll pays 16 bytes in all, and up to two more blocks per output. |

The nonce is in the id and not in the leaf, where it would shorten the longest one-block memo from 14 to 10 bytes. The seed is in neither
the header nor the id, because evidence, slot proofs and payment certificates all carry the header. Salts are cut to 16 bytes, so a leaf with
a memo of up to 62 bytes still fits the two-block SIMD lanes; with 32 the limit would be 46.

A nonce is no secret: confirming a guess of a neighboring transfer in a batch costs 2^32 hashes instead of one.

## Memory

A field for the seed would have added 24 bytes to every `Transfer`. Its body is now an enumeration: one output and a nonce, or a vector, a total and
a seed. A single output is its own total, so the structure is one word larger than its slot and output, which a test asserts.

## Stored data

| option for the compact form | verdict |
| --- | --- |
| A kind byte, and a decoder for each format version | One more byte per transfer, and the version must reach every reader: replay, export, lookups. |
| An escape: output count 0, then the kind and the count | One decoder, but two more bytes for the usual transfer. |
| **`kind * 8192 + output count` in place of the count, with 0 for the usual shape** | Chosen: one decoder, no migration, and no byte beyond the nonce. |

The format versions of the ledger, the indexer and certificate files still rise, so that an old release names the cause instead of reporting corruption.
Fixtures that the code of 0.1.0 and 0.2.0 wrote are opened by the tests.

An indexer used to give the whole certificate to a recipient of every output. That discloses no other party's output, but it has the seed,
so the rule is now simply that a recipient gets a whole certificate only for a transfer with one output.

## One-output certificates

A payee cannot rebuild the transfer from its own output, and validators apply only whole transfers. Returning the lock to the payee or to its client
would disclose the other outputs, so the validator joins the certificate with its own lock, and answers only with the result. At least f + 1 honest
validators hold that lock. The others decline until their relays have fetched the record, and the driver already resends to those that decline.

Relays used to ask a sample of five peers about an old lock, which proved most equivocations with a sixth of the reads. A sample cannot show that
q validators hold one lock, so it is gone, and each equivocation costs every validator one slot query again. That cost was not measured.
Only the first relay in line tries. With fallbacks, all n relays would query every slot that stays split.
