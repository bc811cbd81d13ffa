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
which release 0.3.0 refuses. What that release has counted as expired stays so, because nothing records which sequences it never had.
