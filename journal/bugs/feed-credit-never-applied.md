# A feed kept a credit that no validator applied

A model that checked clients' records showed it. A sender equivocated, one validator applied the certificate, an indexer showed it, and that validator
lost its disk. The validators cannot tell which transfer was certified, so the merchant was never credited. A faulty source can do the same without a lost disk.

The indexer had the only certificate, and never sent it. It now submits each record with `Apply` until a quorum has confirmed it, and each of those connections
has then answered again. Another model's search had shown that f + 1 confirmations, or one pass of a quorum, do not suffice. A listed id, `Applied` and `Duplicate`
confirm, and `Deferred` does not. The settled record numbers are stored, so a restart continues.

Reacting only to a rebuilt archive would miss the faulty source. Submitting every record at once would double each validator's work, so listings come first.
An exporter shows no payment to anybody, and an indexer that reads its export submits those records too.

Tests: those of `crates/indexer/tests/indexer/resubmission.rs`, and `record_is_settled_only_if_a_quorum_has_held_it_at_one_moment`.

Cost: no request while a quorum of sources lists each record within a second. Otherwise each validator gets up to 512 records and 512 KiB per second. That applies
to records from exports, to the whole log of an earlier release, and to every record with fewer `sources` than a quorum. Such an indexer now connects to all validators,
and falls behind above that rate. At first the retention did not wait for it, since an unreachable quorum would fill the disk.

## A new record behind an old log

A model that reviewed the fix found a credit unapplied after 60 s, behind 100 payrolls from release 0.3.0 or from an export. A new record had precedence for
one round only, and then waited for the sweep from record 0. Now each round's first batch has the newest unconfirmed records, without those that an export has
brought since the start. Settling in bulk what a checkpoint covers was not tried: it needs a download and a pass over the log.

Test: `newest_record_of_a_source_precedes_older_and_exported_ones_in_every_round`.

Cost: an old log now uses both batches, so the whole limit. A record still waits for newer unconfirmed ones from sources, and after a restart for newer exported ones.

## The retention deleted the only certificate

A model that reviewed these limits found that order and rate only delay a credit, while expiry loses it. The retention now waits for the newest 16,384 unsettled
records. Test: `record_expires_only_after_a_quorum_has_applied_it`.

Waiting for all was rejected. An indexer with fewer sources than a quorum submits every record, so above 512 records per second it would never delete anything again.
Lifting the rate would let each such indexer double every validator's load. The rate stays, as `known_issue_round_omits_records_beyond_its_rate`.

Cost: records expire in order, so one that no quorum ever applies keeps all later ones on disk.

## The limit on waiting records

An indexer that reached one validator deleted an unconfirmed record once 16,600 others had followed it. The limit is removed, so no unsettled record expires.
Instead, above that backlog, the overdue records that a certified checkpoint includes count as settled. Every later checkpoint includes them too, and
validators prune on the same evidence. Only overdue records are read, because a pass over a long retention would stop the expiry for its duration.

The cycle over older records also never ended while the log grew faster, so a record whose one submission had failed would have stopped the retention for good.
A cycle now ends where the log ended at its start.

Tests: `large_backlog_expires_only_as_far_as_a_checkpoint_includes_it` and `oldest_record_is_submitted_again_although_the_log_grows_faster_than_the_sweep`.

Cost: such an indexer downloads a checkpoint at most every minute and for a tenth of the time, with a comparison's memory, and reads each record once more.
Its payments expire that much later, which can raise `QuorumPayRetentionBlocked`. Without a quorum and checkpoints its store grows. Nothing was timed.
Above the rate a credit is still late, at worst until its record is overdue.
