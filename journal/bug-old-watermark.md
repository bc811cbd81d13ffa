# A recovery could reuse an incarnation

**Found by** a model that checked the promises, in virtual time. The case with replaced hosts was suspected from reading.

**How it showed.** Two certificates for one slot, with f liars and either of these:

1. A log returned and voted in incarnation 1, which no honest validator saw. Its disks were lost, and the operator restored an
   older `watermark`. The recovery completed in 1 again, so it fenced nothing.
2. Two replaced hosts were started together. The one replaced first attested to the other, which became active in its old state, and
   then hid an incarnation from a third validator's recovery. The model needs 6 host switches and 2 losses for this. It uses q − 1
   attestations where the product waits for q, so the product needs a further outdated attester.

**Cause.** The incarnation in which a recovery completed came from the watermark and from attestations. Both can be outdated.

**Fix.** Every recovery has two rounds of reports. The first announces the next number, as a returning log needs. Its q compatible
reports show that no later range is in use. The second announces the next multiple of 1,000, under a new nonce. Safety no longer depends on
the watermark's number or on a recovery's attestations. The guarantee again covers an old watermark beside an empty disk.

**Rejected.**

| attempt | result |
| --- | --- |
| A returning log waits until q − 1 others have recorded its incarnation. | An earlier model's trace at n = 7: a confirmer loses its disk in between. |
| The second round keeps the first round's reports. | Two certificates: `new_range_must_get_new_reports`. |
| The watermark records the second announcement. | Two certificates: `announcement_outside_the_watermarks_range_must_not_be_recorded`. |
| One round for a host without a watermark. | Case 2: `reports_must_precede_the_choice_of_a_range`. Searches with 4 switches and 1 loss, or 6 and none, missed it. |
| The second announcement follows the last report at once. | The simulator's seed 881 halted for good: an early reporter had lost its disk, and the log could no longer return. The announcement now waits for q new attestations: `log_resumes_if_a_reporter_loses_its_disk_before_the_first_round_ends`. |
| One rate limit for both announcements. | Two relay tests that require a recovery within 1 s failed. Each round now has its own. |

**Model.** No state violates an invariant. With old watermarks, a loss may restore any incarnation that was ever announced.

| n | losses | misplacements | other | states |
| --- | --- | --- | --- | --: |
| 4 | 2 | 1 | old watermarks | 2,068,751 |
| 4 | 1 | 2 | | 4,069,756 |
| 4 | 0 | 1 | 2 switches, 1 restart | 7,597,338 |
| 4 | 1 | 0 | 4 switches of 2 validators | 11,436,635 |
| 5 | 1 | 1 | old watermarks | 746,386 |
| 7 | 1 | 1 | old watermarks | 17,530,184 |
| 7 | 2 | 0 | old watermarks | 212,200 |

The search with n = 7, 2 losses, 1 misplacement and old watermarks has not finished. The rule that a recovery replaces the watermark has
no counterexample any more (1 misplacement, 2 switches): the unrecorded second announcement also stops the old log. Its model test is gone, and
`log_does_not_resume_after_the_recovery_has_completed` still covers the product.

**Tests.** `recovery_fences_a_resumed_incarnation_that_no_other_validator_has_seen` and
`outdated_attestations_do_not_make_a_recovery_reuse_an_incarnation`. The tests of the reports' rules now pass an empty first round, so
that they still cover the round that decides. The simulator's seed 1527 reported a lost lock where a recovery on an intact log had turned that lock into an
abstention. Its check now accepts an abstention, in which a validator votes for nothing.

**Cost.** Lock pages are fetched twice. Each recovery uses 1,000 of the 2^32 incarnations. No message or stored format changes. A log cannot
return once others hold the second announcement: if reporters fail during that round, the validator counts as one that has lost its disk
(`known_issue_log_that_returns_in_the_second_round`). The simulator therefore counts it among the f faults from the start of that round.

**Not fixed.** A second `validator init` is a rollback to genesis, [which has no fix](bug-limits-of-the-fault-model.md).
