# The audit starts with a second pass over the attacked slots

**Problem.** `bench` failed a correct network on two triggers.

| trigger | evidence with 0.4.0 | cause |
| --- | --- | --- |
| An honest validator is silent during the last scan | Seven validators, one paused from the drain to the audit: all had applied about 70 more transfers than expected | The scan ignored a validator that it could not reach. That one held the last lock of a quorum, and its relay completed the slot later |
| Validators prune, and vote requests are shed | Four validators, 5,000 equivocations/s for 60 s on four shared cores: 542,058 applied, 503,911 expected | With at most f collected votes for each transfer, the votes permit both. The first such slot ended the resolution of all later ones |

The first guess for the second row was that the generator overlooked pruned slots. It saw them, and could not tell which transfer was applied.

| option | result |
| --- | --- |
| A scan converges only if every audited validator answers | A validator that returns after the last scan still fails the audit, so the wait belongs to the audit's timeout |
| Give both transfers the same amount | No slot needs identifying, but validators that apply different ones would pass |
| Fetch certificates during the run | It adds load to the measurement, and those requests are shed too |
| Defer the slots, and identify a transfer by its sender's balance | Chosen |

The first three were rejected by reasoning, and not built.

A thread defers its open slots unless all validators have answered its last scan, and the applied ones that its votes do not identify. The audit first waits for
the audited validators, and resolves those slots again. All credits are known by then, and the conflicting amounts are distinct, so a balance fits at most one transfer.
An attacker that has drawn itself as the recipient keeps its balance, whichever transfer is applied; the first version reported such a slot as unresolved.

The audit is as strict as before. A balance that fits no signed transfer is a violation, and so is an applied slot whose honest votes exclude every
transfer. The recipient's credit, and every other validator's state, must still equal the generator's ledger.

**Limit.** A shard knows only its own credits. If another has paid the sender of such a slot, the slot is reported as unresolved.

**Tests.** `quorum_locks_of_a_validator_that_returns_for_the_audit_are_resolved`, `pruned_slots_whose_votes_permit_both_transfers_are_resolved` and
`balance_identifies_only_a_signed_transfer_that_the_votes_permit`.
