# Why votes are on batches

## Problem

In FastPay a validator signs once and verifies 28 signatures for each transfer. Its reference code
takes 1,006 µs per transfer at n = 40 (873 to 1,026 in three runs), of which the certificate is 910 µs.
The peak would need 7,500 cores, and 100 million missed certificates are 275 GB for each validator.

## Options

| option | signatures that a validator handles per transfer | estimated cost |
| --- | --- | --- |
| FastPay with the best batch verifier (8 certificates at a time) | 28 verified, 1 made | about 90 µs |
| one BLS aggregate per transfer | 1 pairing check, 1 made | over 1,100 µs |
| a vote on the whole batch, all or nothing | 1 + 28 / batch size | about 4 µs, but one equivocator or one lagging account spoils every batch |
| **a vote on a Merkle root and a set of refused indexes** | 1 + 28 / batch size | the same, and each transfer is decided alone |

The estimates use the library figures of 3.9 µs per signature in a large batch and 78 µs per
certificate.

## Decision

The last one. A certificate of one transfer grows by its Merkle path (320 bytes in a batch of 1,000),
and a payment waits up to one batch delay.

## Consequences

- One batch can have several certificates that certify different sets. Archives and relays therefore
  identify a record by the batch id and the indexes, never by the batch id alone.
- The refused set is stored as runs. It is nearly always empty (1 byte), a liar that refuses everything
  costs 4 bytes, and decoding cannot expand a small message into a large set.
- The sender signature is outside the transfer id, so certificates, archives and catch-up omit its
  64 bytes, and a validator that did not vote applies a batch without checking any sender signature.
