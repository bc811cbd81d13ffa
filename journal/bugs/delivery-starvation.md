# A busy wallet never finished a delivery, or never paid

A model that tested the SDKs called `pay` and `deliver_certificates` 300 times a second, and no delivery returned. A merchant
that received 25 certificates a second could not pay a refund, and its `receiveCertificate` calls timed out.

## Cause

Both calls waited until the wallet had no undelivered certificate at all, later ones included. A due delivery preceded every
other action, and each arrival made one due.

## Fix

`Progress` lists the undelivered slots. `receive_certificate` waits for its own slot, and `deliver_certificates` for those at
the call. The wallet's next certificate ends the wait for its previous one, which a quorum must have applied to vote.

Deliveries alternate with other actions. A device signs only right after a state query, so no delivery comes between those two.

## Tests

`crates/wallet/tests/machine/deliveries.rs`.

## Cost

A delivery can wait for two other actions. Rust's `Progress` has another field.
