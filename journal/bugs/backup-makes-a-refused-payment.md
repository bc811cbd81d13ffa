# A backup made a payment that was refused, or cancelled before the first credit

**Found by** a model that tested the markers of cancellations. The known issues listed it.

**Symptom.** A wallet stored a payment, was backed up, and refused it for insufficient funds. After a credit the backup paid it, although the user had been told that it is not made.

**Cause.** A refusal leaves nothing on the account, and an address without a credit cannot close a slot.

| option | result |
| --- | --- |
| Close a slot before each refusal | Four more requests for each, and the next three payments lose the slot's ownership. An address without a credit still cannot |
| A copy blocks every stored payment | Complete, but a moved wallet would stop at payments that no store can have refused |
| Chosen: a copy blocks what its original can have refused | The stored balance is a lower bound of the original's, also after the transfers that the copy follows. So only a payment that it does not cover can have been refused for funds |

**Fix.** The store records the [identity](../../docs/reference/wallet.md#slot-ownership) under which it has accepted its payments. With another one, it blocks the uncovered ones before it raises its proven balance,
and all of them if it uses a `Signer`, which can refuse too.

**Tests.** `copy_makes_no_payment_that_was_refused_or_cancelled_before_the_first_credit`, `copy_makes_no_payment_that_was_refused_after_a_transfer_of_another_device`,
`moved_store_makes_the_payments_that_its_balance_covered_and_its_own`, and the rule `BlockUncoveredPayment` of the model.

**Cost.** One more read at an opening. Such a payment needs a repeat after a move, and in Python after a power loss that has changed the identity.

**Left.** The snapshot of a machine keeps the identity, and a store of 0.5.0 has none. Such a backup equals a wallet that was closed before the refusal, byte for byte and in every answer of the network, and that one must pay:
`known_issue_snapshot_makes_a_payment_that_was_cancelled_before_the_first_credit`.
