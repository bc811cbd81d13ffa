# A type for the operation of a slot

**Found by** a model that reviewed the design of 0.4.0.

[expiry-servers.md](expiry-servers.md) adds the cancellation, keeps the revocation out of `Transfer`, and gives `Transfer` a `get_outputs` after all.

## Problem

`Transfer` meant a payment. About 79 calls of `get_outputs` and `get_total` in 13 crates relied on that, and `compute_transfer_ids` indexed
output 0. A kind without outputs would have compiled, and then panicked. Two such kinds are planned: a cancellation, which applies like a
transfer without outputs, and a revocation, which is never applied.

## Options

| option | verdict |
| --- | --- |
| `Transfer::get_outputs` returns an empty slice for other kinds | No compile error, and `outputs[0]` and `len() - 1` panic. |
| `Transfer::get_payment` returns an `Option` | Each caller handles `None` before any kind exists that it could be tested with, and a new kind is again no compile error. |
| `Transfer` becomes the enum | Every variant repeats the slot, and every read of the slot is a match. |
| **`Transfer { slot, operation: SlotOperation }`** | Chosen. Only `PaymentBody` has `get_outputs` and `get_randomness`. |

## Decision

| the code needs | it uses |
| --- | --- |
| Outputs, memos or randomness, or has a rule for each kind | A pattern of `SlotOperation` without a wildcard or an `else` |
| The effect on accounts | `iter_balance_changes`, or its parts `get_total` and `iter_credits` |
| Addresses or a size | `iter_addresses`, `iter_recipients`, `count_outputs` |
| In a test, a payment that it has built | `expect_payment`, with the feature `testing` |

Cuts, checkpoint installation, the audit and the indexer's gaps and expiry iterate over `iter_balance_changes`. The ledger's apply step uses
its two parts, because it clears the lock and prefetches the recipients between them. The exporter copies records, and reads no output.
The checkers of the simulator and the harness keep their own loops, so that they would detect an error in the shared one.

## Evidence

- The trace hash of simulator seeds 0 to 31 is `aeb2ce1dca6cbde4` before and after the first commit, which has the new type and the ledger's
  changes. The test vectors are unchanged.
- `Transfer` keeps its size, which a test in `kinds.rs` asserts. It also keeps it with a second variant without fields.
- No allocation was added, by reading the code. Throughput was not measured.

## What a new kind must decide

We added a variant to `SlotOperation` and to `TransferKind` in a copy, and replaced each rejected pattern by a `todo!()` until the workspace
compiled with its tests. That gave 47 errors, all of them patterns that do not cover the variant:

| crate | file | functions |
| --- | --- | --- |
| `protocol` | `certificate.rs` | `extract_payments`, `iter_outputs` |
| `protocol` | `compact.rs` | `push_transfer` |
| `protocol` | `opening_fee.rs` | `split_opening_fee` |
| `protocol` | `operation.rs` | `iter_credits`, `get_total`, `count_outputs` |
| `protocol` | `proposal.rs` | `get_device_number` |
| `protocol` | `testing.rs` | `expect_payment` |
| `protocol` | `transfer.rs` | `iter_addresses_mut`, `get_header`, `compute_output_root`, `get_single_output`, `serialize`, `excludes_other_id`, `push_id` |
| `protocol` | `transfer_kind.rs` | `get_number`, `write_nonce`, `read_randomness` |
| `ledger` | `batch.rs` | `estimate_memory_bytes` |
| `ledger` | `rules/apply.rs` | `decide_apply` |
| `ledger` | `rules/vote.rs` | `find_account_refusal` |
| `indexer` | `store/indexes.rs` | `build_entries` |
| `indexer` | `store/log/chunk.rs` | `new`, `iter_segments` |
| `indexer` | `store/log/mod.rs` | `iter_payments` |
| `indexer` | `store/log/reads.rs` | `read_payments`, `read_transfer` |
| `wallet-core` | `machine/agreement.rs` | `select_openings` |
| `wallet-core` | `machine/devices.rs` | `record_followed_transfer` |
| `wallet-core` | `machine/mod.rs` | `count_payments` |
| `wallet-core` | `machine/results.rs` | `close_slot` |
| `wallet-core` | `machine/state/mod.rs` | `record_foreign_outputs` |
| `wallet-core` | `machine/state/migrations.rs` | `finish_payment_taken_for_fee` |
| `http` | `schema/transfers.rs` | `new` |
| `sdk` | `functions.rs` | `evaluate` |
| `sdk` | `store/migrations.rs` | `check_transfers` |
| `sdk` | `values.rs` | `from` |
| `cli` | `commands/certificate.rs` | `run` |
| `cli` | `commands/demo/scenario.rs` | `show_payment` |
| `cli` | `commands/wallet/history/verifier.rs` | `update_certificate` |
| `testkit` | `byzantine/reads.rs` | `redirect_transfer` |
| `simulator` | `checker/checkpoints.rs` | `compute_states` |
| `simulator` | `checker/history.rs` | `apply_record` |
| `harness` | `history/checker.rs` | `check_debits` |
| `harness` | `history/reads.rs` | `check_reads` |

Some of these hide a trap:

| function | trap |
| --- | --- |
| `decide_apply` | A debit of 0 is funded even without an account, and `apply_transfer` expects one. A revocation must never get `Apply`. |
| `count_outputs` | Budgets of the driver, the relay, the lock table and the indexer's expiry are charged by it. A count of 0 is free. |
| `excludes_other_id` | It defines a conflict for `Evidence::DoubleVote` and `EquivocationProof`. |
| `build_entries` | The indexer locates a transfer by its last output. |
| `run` in `certificate.rs` | Its error message prints output 0. |

The compiler cannot report the following:

- `TransferKind::read_kind` matches numbers, and rejects an output count of 0. Both decoders then call `from_parts`, which builds a payment, as
  do the parsers of the HTTP schema and the SDK.
- Code that takes two ids of one slot for a conflict without `excludes_other_id`: the lock table, `SlotEvidence`, the driver's
  `double_votes.rs` and the relay's `abandoned/`.
- Code that takes every certificate for one to apply: the driver's delivery and the deferred set. A revocation's certificate must not reach it.
- The Python and TypeScript types of a transfer in `sdk/` and `checker/`, and the generators in `fuzz/`.
