# Why votes are Ed25519

## Problem

A certificate holds 27 votes, about 2 KB. BLS would aggregate them into one signature.

## Options

Library figures on one Zen 5 core (blst 0.3.17, commonware-cryptography-curve25519 2026.10.0):

| scheme | sign | verify 27 votes on one message | verify 27 votes on distinct messages |
| --- | --: | --: | --: |
| BLS12-381, 48-byte signatures | 140 µs | 972 µs | 7,002 µs |
| BLS12-381, 96-byte signatures | 479 µs | 1,277 µs | 9,948 µs |
| Ed25519, batch verification | 7.6 µs | 208 µs | 208 µs |

## Decision

Ed25519. Honest votes on one batch differ in their refused set, log position and timestamp, so the last
column applies, and BLS is 30 times slower there. Even equal votes would verify 5 times slower. The
bytes matter little, because the votes are stored and sent once per batch. With tables for the 40 fixed
keys a certificate now takes less still ([signature-verification.md](signature-verification.md)).

Senders use Ed25519 as well, so every client needs one signature scheme, which browsers have built in.
Validity follows ZIP 215: it is the one rule under which single and batch verification always agree,
and validators that disagreed on a signature would refuse different batches.
