# Strangers could read evidence and detect pending transfers

Found by models that listed the limits in the documents and the journal. Each test below failed before its fix.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Anyone could read the sender, the sequence and the output roots of a double vote, and confirm a guess of the payment with one hash | `ListEvidence` was public, for `status` | A public client gets only who is accused. `status` names a signer whom f + 1 validators accuse, and `audit` verifies the evidence as a delegate | `stranger_learns_who_has_voted_twice_but_not_for_which_transfers` |
| A forged transfer for the sequence after the next showed whether the account had a recent lock | Its signature was verified only behind a lock, so the reply differed | It is verified for every funded account | `lock_does_not_change_which_signatures_are_verified` |
| Validators accepted a delegation of any lifetime | Only `delegation sign` had the limit | The verifier has it too, with a day for clocks | `delegation_for_more_than_366_days_and_the_clock_offset_is_refused` |

The other public requests that read locks need the sender's signature, or give one reply in all cases, as `SubmitProofs` does.

## Cost

- The new response `Accusations`. `status` and `audit` of 0.3.0 cannot decode it, and so name no double voter.
- More than f liars can make `status` name an honest validator, but not `audit`.
- A validator that lacks a sender's last certificate verifies one signature before it refuses the next transfer.
- A delegation has no start time, so one that was signed for longer becomes valid in its last 367 days.

## Open

- A certificate contains the id of the neighboring transfer in its batch, which confirms a guess of that transfer: with one hash for kind 0,
  and 2^32 for kind 1 with one output. Validators sign a tree over plain ids, and senders sign the id, so any fix changes a signed format.
  `known_issue_certificate_confirms_a_guess_of_another_transfer` shows it.
- A recovered validator withholds the accounts whose locks it has inherited, which shows that they have one.
  `known_issue_withholding_reveals_a_pending_transfer` shows it.

Two changes made that last assertion hold, and both were undone:

| attempt | result |
| --- | --- |
| Withhold nothing | A signed sequence goes back: `equivocators_sequence_does_not_decrease_with_the_only_disk_that_has_its_certificate` |
| Withhold every account while any lock is inherited | Everybody's reads fail: `withheld_account_neither_fails_nor_delays_the_reads_of_others` |

Anyone may request a signed read. The first test requires a refusal for an inherited lock, and the second an answer without one, so no rule hides the difference.
