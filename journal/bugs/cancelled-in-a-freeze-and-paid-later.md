# A payment that was cancelled during a freeze was paid after it

**Found by** a model that tested release 0.5.0.

**Symptom.** A frozen account attempted 40, and cancelled it or let it expire. After the unfreeze, another device of the key paid the 40. The same attempt
blocked `wallet restore`, and a seized account's payment in the wallet service stayed `pending` for good.

**Cause.** The two halves of the rule were the wrong way round. Validators stored a frozen account's proposal, which every later ballot must complete, and refused
its revocation, which is the only way to end that proposal.

## Fix

- A validator refuses a frozen account's proposal of a payment, in both Paxos instances. So a wallet cannot commit itself to a confirmation that validators would refuse.
- It accepts revocations and cancellations whatever the order. An empty account gets promises too, so it can close a slot. An address that has never had a balance still stores nothing.
- A restore that is refused as frozen revokes the slot, which ends a proposal or a lock from before the freeze.
- A thief could now close slots in a loop, and keep f honest validators behind, so that no q acknowledge one sequence. So acknowledgments at different sequences are a quorum,
  and prove their lowest balance. The honest member with the highest sequence has applied every debit except one that a member shows as a lock.

| rejected | why |
| --- | --- |
| A minimum time between a frozen account's cancellations | No constant exceeds the lag of every relay, and it delays honest expiries. |
| A pause of cancellations after each query of the issuer | An auditor that polls would block them. |
| The sequence of the last debit in the acknowledgment | Checkpoints do not have it. |
| A new rejection and a new failure on the wire | A gateway of 0.5.0 disconnects at an unknown variant, and one frozen account would delay its other clients. `Unauthorized` decodes, but makes that gateway pause the validator. An empty report that returns the transfer is a plain refusal there. |

## Tests

| test | shows |
| --- | --- |
| `crates/model/tests/freeze.rs` | A counterexample without each of `CloseFrozenSlots`, `RefuseFrozenProposal`, `QuorumAcrossSequences` and `LowestBalanceAcrossSequences` |
| `attempts_during_a_freeze_end_in_it_and_no_other_device_makes_them`, `restore_of_a_seized_account_cancels_an_earlier_proposal_or_a_single_lock` | The commands, on processes |
| `frozen_account_stores_only_the_proposal_of_a_permitted_transfer`, `seizure_of_an_account_that_closes_slots_is_proven_at_different_sequences`, `empty_account_gets_a_promise_but_proposes_no_payment` | The rules |
| Simulator | It froze no account with several devices, and always unfroze before it checked progress. It now freezes every wallet, and the seized owner sends a proposal and a revocation. |

## Cost

- A proposal of a payment takes the same filter lookup as a vote.
- A proof across sequences can state less than is stranded, until a later one. Release 0.5.0 does not verify it.
- A transfer that over f validators have locked may have a certificate, so it still waits for an unfreeze or a permit.
