# Relays cannot complete a final transfer that its payer has revoked

**Found by** simulator seed 19714, and on processes by a model that tested release 0.5.0.

**Symptom.** Validators 0 to 2 certify a transfer, and the gateway fails before it delivers the certificate. At the expiry time, the honest wallet sends its revocation, which validator 3 accepts, and is then lost.
Validator 2 loses its disk, and recovers both the lock and the revocation. Two of four now refuse the transfer, so the payee gets no credit until someone submits the certificate, or opens a store of the payer's key.

## Why no rule for the requests of 0.5.0 helps

Take honest validators X with the lock, Y with the revocation, and v, which has lost its disk, and a liar L that is silent from now on.

| run | before the loss | what must follow |
| --- | --- | --- |
| 1 | X, v and L certified the transfer. The owner is gone. | X, Y and v complete the transfer. |
| 2 | Y, v and L certified the revocation. The owner has signed the cancellation, and its messages are slow. | The slot closes, and is never both paid and cancelled. |

X, Y and v hold the same in both runs, so whatever vote completes the transfer in run 1 is also given in run 2. Either that vote excludes the cancellation, or it does not.

| the completing vote | result in run 2 | counterexample in `crates/model/tests/slot/expiry.rs` |
| --- | --- | --- |
| Does not exclude it: f + 1 votes override a revocation, or a recovery drops it | Both are certified | `revocation_must_refuse_an_endorsed_transfer`, `report_must_include_the_revocation` |
| Excludes it: a relay confirms without the owner | X votes for the confirmation and Y for the cancellation, and an honest owner's account is locked for good | `relay_must_not_confirm_a_revoked_transfer` |

## Fix

The argument assumes that the first vote against the transfer is irrevocable. So a revocable round now precedes it.

| request | signed by | a validator refuses it for | its certificate |
| --- | --- | --- | --- |
| Suspension | The owner | A lock | The transfer's own votes reach no quorum |
| Revocation, with that certificate | The owner, only then | A reinstatement | As before |
| Reinstatement | Nobody: it has the transfer and the suspension | A revocation | The slot is never cancelled |
| The transfer, with that certificate | Nobody | Another lock | The ordinary one |

In run 1, the suspension has no quorum, so no revocation exists, and X, Y and v reinstate the transfer. In run 2, Y holds the revocation, so no reinstatement forms. If X has been reinstated meanwhile,
the revocation fails before the owner has decided anything, and the owner confirms.

| option | verdict |
| --- | --- |
| The wallet skips the revocation if a query shows f + 1 locks | The transfer can become final between the query and the revocation. |
| A round after the revocation, and relays that confirm | Votes of relays and of the owner would share a certificate, which a dishonest owner can have both paid and cancelled. Separate votes need a new kind of certificate, which no payee of 0.5.0 verifies. |
| The gateway runs both rounds with the one signature of 0.5.0 | It helps old wallets. But any faulty party can present that signature as a revocation, and reports would need a proof for each. |
| **The owner signs each round** | Chosen. The revocation's signature is itself the evidence that the suspension has a quorum, so validators store two more bits and no proof. |

Only the last was modelled and built.

**Tests.** With one disk loss, the model checks safety for a dishonest owner, and that an honest owner's slot can be closed and its final transfer completed without it. Each of the eight new rules has a counterexample.
`final_transfer_is_completed_beside_a_suspension_and_a_silent_voter` runs the relays, and `revocation_is_not_signed_while_the_transfer_may_be_final` the wallet.
The simulator again requires that a final transfer is applied, unless a revocation was sent, and an attack suspends such transfers. On processes, the run above is credited after 9 s.

**Cost.** Closing a slot takes five round trips and one more signature. Each batch of revocations costs every validator a quorum's signature checks. Wallets upgrade last.

## What remains

- A wallet of 0.5.0, or a dishonest payer, signs the revocation at once (`known_issue_revoked_transfers_certificate_needs_its_holder_or_its_payer`).
- A transfer can become final through a reinstatement after a quorum has suspended it, while up to f validators hold the revocation. If its certificate and the wallet are then lost, and a voter loses its disk or is faulty,
  no second reinstatement forms. Validators would have to store and report the first one's certificate.
