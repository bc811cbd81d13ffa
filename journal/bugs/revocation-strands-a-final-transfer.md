# Relays cannot complete a final transfer that its payer has revoked

**Found by** simulator seed 19714, and on processes by a model that tested release 0.5.0. **It is not fixed.**

**Symptom.** Validators 0 to 2 certify a transfer, and the gateway fails before it delivers the certificate. At the expiry time, the honest wallet sends its revocation, which validator 3 accepts, and is then lost.
Validator 2 loses its disk, and recovers both the lock and the revocation. Two of four now refuse the transfer, so the payee gets no credit until someone submits the certificate, or opens a store of the payer's key.

## Why no rule for the present requests helps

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

## What could help

The argument assumes that a vote for a decision is irrevocable. A further round would lift that: the owner first gets a certificate that q validators have seen the revocation's proof and have not confirmed,
and only that certificate cancels. If the validators split, the owner confirms. A certified transfer has no such proof, so relays could always complete it. This is not built or modelled. It needs a new request,
certificate and report entry, a fifth round trip for each expiry, and new wallets before any relay confirms. A transfer that only a relay has confirmed would have the old gap.

A wallet could also skip the revocation if a query shows f + 1 locks. That passes the run above, but not one in which the transfer is certified between the query and the revocation.

**Test.** `known_issue_revoked_transfers_certificate_needs_its_holder_or_its_payer`.
