# After a corrected clock error, old payments were listed as the newest

**Found by** a model that checked clients' records against the promises.

**Symptom.** All validators' clocks were an hour ahead for 60 payments, and right for 60 more. The first page and `wallet history` had none of the later ones.
With f + 1 wrong clocks, about half of the page was old.

**Cause.** Since [the fix of the order](bug-history-omits-newest-payments.md), the indexer and the command both sorted by the median vote time, without a bound.

**Fix.** A record dated over 2 s after the indexer's clock is stored with its arrival time, and ordered by that. A plain minimum of the two times would
bury new payments if the indexer's own clock were behind, so the arrival time is never before an earlier payment's.

The command cannot adopt the indexer's order, because listing the newest credit last would hide it. It overrides a date only with evidence: the date is ahead of
the local and the validators' clocks, or after that of a later transfer of the same sender.

**Tests.** `payment_with_a_future_date_is_ordered_by_its_arrival`, `arrival_time_is_not_before_an_earlier_payment_if_the_clock_has_stepped_back`,
`provably_wrong_date_does_not_make_a_payment_the_newest` and `indexer_cannot_move_a_payment_with_a_plausible_date`.

**Cost.** One byte for each 32 transfers. An indexer whose clock is behind orders a backfill by arrival, as far as its dates are after that clock.
A dishonest indexer can move a payment beyond the limit while that is dated in the future.

## What stays open

Votes have the only times that anybody signs, so two cases have the same inputs as a case that needs the opposite order.

- A wrong date that has passed at the arrival looks like a backfill. That is so for clocks that are behind, and for an indexer that lags. Test:
  `known_issue_wrong_date_in_the_past_decides_the_order`.
- Once a wrong date has passed, the indexer's right order of two senders' credits looks like an attempt to hide the newest. The command then sorts them by date. Test:
  `known_issue_wrong_date_that_has_passed_decides_the_order_of_two_senders`.
