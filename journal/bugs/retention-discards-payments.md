# An indexer's retention discarded payments

Models that tested the indexer and checked clients' records found two causes.

## Late transfers

A new indexer whose catch-up outlasted `retention_s` delivered 9 to 30 of 400 credits, and stated no gap. One source had pruned
more than the others, so a sender's latest transfer arrived first. Its expiry set one boundary for the sender, and every earlier
transfer then counted as expired. For the same reason an export could not fill a gap, and a gap counted missing transfers as expired too.

An account's gap now lists the sequences below that boundary that have not expired. Duplicate detection, history pages, slot lookups,
the comparison with a checkpoint and `expired_transfer_count` all use it. Delaying expiry until the end of a catch-up was considered. It
would not have covered an export that is added later, and is unnecessary with exact sequences.

## The wall clock

One start with a clock in the past backdated every record, and all expired when the clock was corrected. A clock that is ahead
did the same at once. Clamping marks to the newest one covers only the first case, and vote times stop in a quiet network.
The retention now counts the indexer's running time on the monotonic clock, and continues it across starts.

Tests: `transfer_is_indexed_after_a_later_one_of_its_sender_has_expired`, `record_expires_after_the_running_time_whatever_the_wall_clock`
and `indexer_agrees_with_the_reference`.

Cost: a payment outlives `retention_s` by the indexer's downtime, and by up to 60 s for each restart. The store has format version 4,
which release 0.3.0 refuses.

The original scripts then ended early: with a clock a year behind, the delegation seemed to last over 367 days, and the indexer refused to start. Only
the validators need that limit, so loading a credential no longer applies it. Test: `indexer_starts_with_a_clock_that_is_years_before_its_delegation`.

## Gaps of release 0.3.0

A model that reviewed the fix upgraded a store in which 10 transfers were missing, and their sender's 11th had expired. An export's 10 payments were dropped,
and the sender's gap became 11 expired and none missing. That release does not record which sequences it never had.

Trusting its `missing_transfer_count` was rejected. It did not lower that count when a source delivered late, so the sender's gap is the same whether the 10
were never indexed, or were shown in a feed and expired. In the second case an export would put them in the feed again.

Expired credits were counted exactly, though. So a transfer was never indexed if one of its recipients has no expired credit. An export now supplies
those, and the comparison is repeated. Test: `export_fills_a_gap_of_version_3_for_a_recipient_without_expired_credits`. Cost: one more read of a gap
for each exported transfer, and a commit from an export waits for a step of the expiry; neither was timed.

The other case stays open, since a count does not say which credits have expired: `known_issue_gap_of_version_3_stays_for_a_recipient_with_expired_credits`.
