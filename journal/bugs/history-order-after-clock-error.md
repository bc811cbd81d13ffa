# After a corrected clock error, old payments were listed as the newest

**Found by** a model that checked clients' records against the promises.

**Symptom.** All validators' clocks were an hour ahead for 60 payments, and right for 60 more. The first page and `wallet history` had none of the later ones.
With f + 1 wrong clocks, about half of the page was old.

**Cause.** Since [the fix of the order](history-omits-newest-payments.md), the indexer and the command both sorted by the median vote time, without a bound.

**The attempt, which is reverted.** The indexer stored the arrival time of a record dated over 2 s after its own clock, and ordered it by that.
The command moved a transfer behind every later one of its sender. A model that reviewed this found two worse bugs.

| trigger | effect |
| --- | --- |
| Only the indexer's clock is 10 minutes behind, while an export fills a gap | The first page had none of the 20 newest payments, also after a correction and a rebuild, since the arrival times were in the log |
| One transfer is dated 10 minutes in the past | `wallet history` omitted its sender's 30 correctly dated payments too |

The original bug needs f + 1 wrong clocks, moves only wrongly dated payments, and lets new ones onto the first page once the wrong date has passed.

**Other rules that were considered.**

- Comparing a date with the sources' clocks too misses the original case, in which those are all ahead. At the arrival, that case has the same inputs
  as an indexer whose clock is behind, and a late payment needs the opposite order there.
- Exempting exported records leaves the first bug for a source that returns late.
- Two dates that contradict their sequences do not show which one is wrong. Raising the later one would let one future date move all later payments of its sender.

**Tests.** `late_payment_is_ordered_by_its_date_if_the_local_clock_is_behind` and `past_date_does_not_move_other_payments_of_its_sender` fail with the attempt.
The bug stays open: `known_issue_wrong_date_in_the_future_decides_the_order` and `known_issue_wrong_date_in_the_past_decides_the_order`.
