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
and falls behind above that rate. The retention does not wait for it, since an unreachable quorum would fill the disk.
