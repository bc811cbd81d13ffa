# A new genesis revived frozen and seized balances

It was a known issue of release 0.5.0.

**Symptom.** After the loss of more than f disks, operators build a new network from `checkpoint export`. A seized account had its balance there, beside the treasury's reissue, and a frozen one could pay.

**Cause.** A checkpoint has no orders, and a new network has no issuer.

**Fix.** `export` reads the orders from whichever validators answer. Each order proves its own authority, so that needs no quorum. It writes the column `order`, and a column `amount` without those balances, which `genesis build` reads by default.
That command refuses the column `balance` of such a file. Without any validator the orders are `unknown`, which it refuses too.

| rejected | why |
| --- | --- |
| Orders in the checkpoint | Validators adopt orders at different times, so a quorum would not sign one set. The newest orders are also safer than those of the checkpoint's time. |
| Orders in the genesis | It changes the network id's definition and every validator's start, and the old signatures name the old network. |
| Subtract only the stranded amount | That needs a quorum's acknowledgments, which no longer exists. The rest is withheld, and its owner could not spend it either. |
| Keep frozen balances, and freeze them again | The owner can pay before the operators have approved an issuer. |

**Test.** `genesis_from_an_export_has_no_frozen_or_seized_balance`, with two of four validators down.

**Cost.** The treasury must pay the frozen balances on the new network. An export waits up to 30 s for silent validators if no quorum answers. An offline export of a network without an issuer needs its column `order` removed.
