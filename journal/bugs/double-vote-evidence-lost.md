# A gateway had both votes of a double voter, and nobody named it

**Found by** a model that read the [limits of the detector](../double-signing.md#limits). Each was reproduced in virtual time.

| cause | fix | test |
| --- | --- | --- |
| Evidence was sent once, and its signer was never checked again | It is resent after a rejection or a disconnection, until f + 1 validators have stored it | `evidence_is_resubmitted_until_more_than_f_validators_have_stored_it` |
| A vote that arrived after its batch had ended was not compared | It is compared and retained like the others | `double_votes_that_arrive_after_their_batches_are_found` |
| A forged vote hid its signer for 1 s, and could be repeated | The pause is deleted. A forged vote is removed when it is found, which bounds the signature checks | `forged_vote_does_not_hide_a_double_vote_that_follows_at_once` |

**A failed attempt.** The detector also reported each forger to the choice of voters. The gateway then left it out of later batches, and never
received its double vote. An existing test caught that.

**Cost.** Up to two signature checks for each retained copy of a forged vote on a contested slot. While at most f validators can store the
evidence, each of the others gets it four times a second.

**Still open.** A transfer that every timely vote refuses is not retained, because each replay would be too:
`known_issue_late_acceptance_of_a_transfer_that_all_others_refuse_is_not_reported`. Nor is a vote compared after 128 further batches.
The signer chooses its delay, so any bound on the memory has this case. Such a vote enters no certificate at that gateway.
