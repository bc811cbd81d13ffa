# A recovery could reuse an incarnation

**Found by** a model that checked the promises, in virtual time. The case with replaced hosts was suspected from reading.

**How it showed.** Two certificates for one slot, with f liars and either of these:

1. A log returned and voted in incarnation 1, which no honest validator saw. Its disks were lost, and the operator restored an
   older `watermark`. The recovery completed in 1 again, so it fenced nothing.
2. Two replaced hosts were started together. The one replaced first attested to the other, which became active in its old state, and
   then hid an incarnation from a third validator's recovery. The model needs 6 host switches and 2 losses for this. It uses q − 1
   attestations where the product waits for q, so the product needs a further outdated attester.

**Cause.** The incarnation in which a recovery completed came from the watermark and from attestations. Both can be outdated.

**Fix of case 2.** A recovery whose watermark has not recorded its announcement has two rounds of reports. The first announces the next number. Its q
compatible reports show that no later range is in use. The second announces the next multiple of 1,000, under a new nonce.

**Case 1 is open: its fix was undone.** A second round for every recovery removes it, in the model and in the product. But a log cannot return once others hold
the second announcement, so a validator on a wrong path then counts as a lost disk. Beside one lost disk, that ended a network of four for good:

- in the simulator's seed 881, where an early reporter had lost its disk;
- after the second announcement was made to wait for q new attestations, in 1 of 2 runs of real processes with wrong paths, kills and lost disks. That run
  kept no logs; its validator was recovering in a new multiple of 1,000, beside one in standby.

That halt needs no liar, while case 1 needs f liars and a restored watermark, as the rollback of a machine does. A complete fix must let the log
return during the second round. One candidate, neither modelled nor built: the returning log counts as its own reporter, and recovers with q − 1 others.

**Rejected.**

| attempt | result |
| --- | --- |
| A returning log waits until q − 1 others have recorded its incarnation. | An earlier model's trace at n = 7: a confirmer loses its disk in between. |
| The second round keeps the first round's reports. | Two certificates: `new_range_must_get_new_reports`. |
| The watermark records the second announcement. | Two certificates: `announcement_outside_the_watermarks_range_must_not_be_recorded`. |
| One round for a host without a watermark. | Case 2: `reports_must_precede_the_choice_of_a_range`. Searches with 4 switches and 1 loss, or 6 and none, missed it. |
| One rate limit for both announcements. | Two relay tests that require a recovery within 1 s failed. Each round now has its own. |

**Model.** With a second round for every recovery, no state violated an invariant. With old watermarks, a loss may restore any incarnation that was ever announced.

| n | losses | misplacements | other | states |
| --- | --- | --- | --- | --: |
| 4 | 2 | 1 | old watermarks | 2,068,751 |
| 4 | 1 | 2 | | 4,069,756 |
| 4 | 0 | 1 | 2 switches, 1 restart | 7,597,338 |
| 4 | 1 | 0 | 4 switches of 2 validators | 11,436,635 |
| 5 | 1 | 1 | old watermarks | 746,386 |
| 7 | 1 | 1 | old watermarks | 17,530,184 |
| 7 | 2 | 0 | old watermarks | 212,200 |

The search with n = 7, 2 losses, 1 misplacement and old watermarks was stopped after 37 CPU minutes. `crates/model/tests/recovery.rs` has the bounds
that are checked for the present rules.

**Tests.** `outdated_attestations_do_not_make_a_recovery_reuse_an_incarnation` for case 2, and `known_issue_old_watermark_beside_an_empty_disk` for case 1.
The tests of the reports' rules now pass an empty first round, so
that they still cover the round that decides. The simulator's seed 1527 reported a lost lock where a recovery on an intact log had turned that lock into an
abstention. Its check now accepts an abstention, in which a validator votes for nothing.

**Cost.** A recovery without a watermark fetches the lock pages twice. No message or stored format changes.

**Not fixed.** A second `validator init` is a rollback to genesis, [which has no fix](bug-limits-of-the-fault-model.md).
