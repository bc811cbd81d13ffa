# A recovery could reuse an incarnation

**Found by** a model that checked the promises, in virtual time. The case with replaced hosts was suspected from reading.

**How it showed.** Two certificates for one slot, with f liars and either of these:

1. A log returned and voted in incarnation 1, which no honest validator saw. Its disks were lost, and the operator restored an
   older `watermark`. The recovery completed in 1 again, so it fenced nothing.
2. Two replaced hosts were started together. The one replaced first attested to the other, which became active in its old state, and
   then hid an incarnation from a third validator's recovery. The model needs 6 host switches and 2 losses for this. It uses q − 1
   attestations where the product waits for q, so the product needs a further outdated attester.

**Cause.** The incarnation in which a recovery completed came from the watermark and from attestations. Both can be outdated.

**Fix.** A validator signs a new incarnation only after q compatible report pages have confirmed the present one, and shown no higher one. Let E be the highest
number that has ever been confirmed. A watermark records only successors of confirmed numbers, so no log has resumed above E + 1. A recovery confirms
some h ≥ E, then h + 1, and completes in h + 2. The watermark records both new numbers, so its log can return until the last report. Without a watermark that has h, the recovery
confirms h and completes in the next multiple of 1,000. The confirmations use the existing request, for a page beyond the last account, so 0.3.0 serves them.

**Why a recovery cannot add only 1.** Take a recovery that is about to complete in 1, whose announcement only liars hold. Its log returns, and must vote in at
least 1, because the liars can fence 0. With the old watermark and an empty disk, the honest validators' states are as before the first recovery, so the second also completes in 1.
Only a wait in the resumption avoids this, and that must work with q − 1 others: see the first row below.

**A first fix was undone.** It gave every recovery a second round in the next multiple of 1,000, which no watermark may record. A validator on a wrong path then counted as a lost disk.
Beside one lost disk, that ended a network of four without any liar: in the simulator's seed 881, and in 1 of 2 runs of real processes.

**Rejected.**

| attempt | result |
| --- | --- |
| A returning log waits until q − 1 others have recorded its incarnation. | An earlier model's trace at n = 7: a confirmer loses its disk in between. |
| The second round keeps the first round's reports. | Two certificates: `new_range_must_get_new_reports`. |
| The watermark records a multiple of 1,000. | Two certificates: `announcement_outside_the_watermarks_range_must_not_be_recorded`. |
| One round for a host without a watermark. | Case 2: `reports_must_precede_the_choice_of_a_range`. Searches with 4 switches and 1 loss, or 6 and none, missed it. |
| The returning log counts as its own reporter. | Not modelled. Two such logs would wait for each other's reports. |
| The first announcement needs no confirmation. | Two attempts get 2 ahead of every honest validator: `incarnation_must_be_confirmed_before_its_successor_is_recorded`. |
| The watermark records the number that the first round repeats. | Two certificates, if a replacement host had a copy of it: `watermark_does_not_continue_the_incarnation_of_a_host_with_its_copy`. |
| One rate limit for both announcements. | Two relay tests that require a recovery within 1 s failed. Each round now has its own. |

**Model.** No state violated an invariant. With old watermarks, a loss may restore any incarnation that was ever announced. "Progress" also checks in each state that
all validators become active once the misplaced logs return. That check fails if announcements are not recorded.

| n | losses | misplacements | range | other | states |
| --- | --- | --- | --- | --- | --: |
| 4 | 1 | 2 | 5 | old watermarks | 6,171,606 |
| 4 | 2 | 1 | 5 | old watermarks | 2,160,039 |
| 4 | 1 | 1 | 5 | old watermarks, 2 switches | 18,812,297 |
| 4 | 2 | 0 | 5 | old watermarks, 3 switches | 17,526,136 |
| 4 | 1 | 0 | 3 | 4 switches of 2 validators | 4,418,782 |
| 7 | 1 | 1 | 5 | old watermarks | 16,139,508 |
| 7 | 2 | 0 | 3 | old watermarks | 877,386 |
| 4 | 1 | 3 | 9 | progress | 19,259,766 |
| 7 | 1 | 1 | 9 | progress | 2,111,383 |

The search with n = 7, 2 losses, 1 misplacement and old watermarks was stopped after about 21 CPU minutes. A temporary variant without votes finished it, in 3,372,627 states: every recovery
completed above all incarnations in which its validator had been active. That check failed without the second increment.

**Tests.** `recovery_with_an_old_watermark_fences_every_resumed_incarnation` for case 1, `outdated_attestations_do_not_make_a_recovery_reuse_an_incarnation` for case 2, and
`log_resumes_beside_a_lost_disk_after_any_page_but_the_last` for the halt. The tests of the reports' rules forge the confirmations, so
that they still cover the round that decides. The simulator's seed 1527 reported a lost lock where a recovery on an intact log had turned that lock into an
abstention. Its check now accepts an abstention, in which a validator votes for nothing.

On real processes, a network of four resumed in 30 of 30 runs with a wrong path beside a lost disk, 10 in each round. A validator also recovered from three peers of 0.3.0, with and without its watermark.

**Cost.** Two more round trips to q validators, or one without a watermark. A recovery adds 2 to the incarnation instead of 1. No message or stored format changes.

**Not fixed.** A second `validator init` is a rollback to genesis, [which has no fix](limits-of-the-fault-model.md). A log that has resumed under 0.3.0, after two or more attempts that no honest
validator saw, is beyond E + 1 until its next recovery: `known_issue_old_watermark_does_not_fence_a_log_that_release_0_3_has_resumed`.
An old watermark of 0.3.0 beside empty disks then gives the inputs of an upgrade with a wrong path. Only a new multiple of 1,000 exceeds any number of attempts,
and choosing it there is the fix that was undone.

**Failed attempt.** Only a watermark in the format of 0.3.0 counted as owning no range. The expected failure's assertion then held. But after an upgrade on a wrong path, the intact log
could no longer resume once one peer had the announcement. Beside one lost disk, that ends a network of four without any liar: `log_of_release_0_3_resumes_beside_a_lost_disk`.
