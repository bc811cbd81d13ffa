# Revocation, cancellation and confirmation at the servers

## Problem

[The model](cancellation-model.md) has the rules by which an owner closes an expired slot. They needed encodings, storage and recovery that cost an
ordinary payment nothing, clear 10,000 expiries within 10 s, and keep serving the programs of 0.4.0, which close the connection on an unknown variant.

## Options

| question | chosen | rejected, and why |
| --- | --- | --- |
| A revocation's type | Its own, with a leaf in its own hash domain | A transfer of kind 4. Its certificate is then a valid `Certificate`, and the apply rule, `Certify`, the deferred set, indexers and every verifier must each refuse it. |
| A cancellation's type | A `Transfer` of kind 2 that no `SignedTransfer` decodes to | A `SignedTransfer`. It would reach batches, gateways, locks and equivocation proofs without its revocation's proof. |
| Separate confirmation votes | Bit 15 of `leaf_count`, which the batch id covers. `PartialVote` rejects it, also in 0.4.0. | A batch id for each confirmation: 10,000 records with 27 votes each instead of 20. |
| The vote's path | One request beside the vote pipeline. Only a confirmation calls `lock_batch`. | The pipeline, with a branch for each leaf in its hottest loops. |
| Storage | Memory, the log and snapshots. The slot gets an empty archived slot, whose flag payments already test. | The lock archive, which needs a second kind of entry with its own compaction and repair. `SlotEntry`, which belongs to a transfer of a locked slot. |
| Revocation proofs | At most 64 MiB; beyond it a cancellation is stored without one | No bound: 2.4 KB for each account whose owner signs both decisions. |
| Refusal reasons, slot queries | "Conflict", and new requests for the details | New variants in old replies. Any account could make a 0.4.0 gateway or relay close its connection. |
| A 0.4.0 validator that recovers | The report names a next page that is rejected while the reporter stores a request. A newer subject replaces the number. | Remembering who has read the entry pages. A reconnection would block an upgraded subject too. |
| Cancellations in a history | A second list in the page, counted toward `limit` | Skipping them: a page's cost is unbounded, and a reader cannot prove that no sequence is missing. |

[The entry on slot operations](slot-operation.md) rejected a `Transfer::get_outputs` that may be empty, because `outputs[0]` compiles. With the second variant, about 30 patterns
needed the same empty arm, so it exists now. Three of them indexed an output, and handle a cancellation themselves.

## What failed

- Old gateways were still exposed, through `GetCertificate`: see [that bug](bugs/cancellation-disconnects-old-gateways.md).
- Relays first asked their validator for its decisions every second. That broke the limit of 30 requests per second for an idle relay (309 in 10 s). They now
  ask only while the validator's status counts a lock, and that count includes expiry requests. The first attempt comes up to 5 s later.
- A revoked slot refuses a transfer as a conflict, and a conflict stores an equivocation proof. With no lock to pair it with, each refusal would have
  appended the transfer to the lock archive. A proof now needs two transfers.
- The vote's `log_position` counted only locks, so a rollback to before a cancellation would have gone unnoticed. It counts these requests too.
- That page was at first rejected for good. A real 0.4.0 validator then stayed in its recovery even after the revoked slot was applied.
- A slot that only a lost disk had cancelled returns without a lock, so its account is withheld like a locked one.

## Measurements

One client revokes 10,000 slots of 10,000 accounts, signs the decisions, certifies them, and applies the records at every validator. It has one batch in flight, and waits
for all validators. Real processes with TLS and `fdatasync` share 10 cores with it, in the test profile. Three runs each:

| n | decision | until all are revoked | until all are applied |
| --- | --- | --- | --- |
| 4 | Cancellation | 0.29, 0.37, 0.40 s | 0.80, 0.88, 0.89 s |
| 4 | Confirmation | 0.23, 0.23, 0.25 s | 0.73, 0.76, 0.87 s |
| 10 | Cancellation | 0.38, 0.41, 0.54 s | 0.97, 1.24, 1.25 s |

An ordinary vote tests one more bit of a row that it has loaded. We did not time that.

## Removed rules

We broke 14 rules in the code, one at a time: each refusal of the vote rule, the lock of a confirmation, the proof's verification, the log entry, each kind of
request in a report, and the withholding. Each change failed 1 to 7 of the 22 tests in `crates/validator/tests/validator/expiry.rs`. We gave five of them to the
simulator too, which reported each by seed 8.
