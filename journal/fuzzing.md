# Fuzzing

## Problem

A message that panics one validator panics all 40, and release builds check overflow. Mutated bytes rarely pass a signature
check, so decoders and state machines need different fuzzers.

## Choices

| option | result |
| --- | --- |
| `cargo fuzz` with its own workspace | Not used. It would instrument and rebuild every third-party crate, and need a second lock file |
| A workspace member, instrumented through `RUSTC_WORKSPACE_WRAPPER` | Chosen. After an ordinary build it took 31 to 37 s on 6 loaded cores. The branches inside the TOML and CSV libraries guide nothing |
| One executable for all targets | Chosen: one link instead of 17 |
| A generator that holds every key | Chosen for the state machines. It also makes messages that need more than f dishonest validators, which is how it found bug 1 |
| Saved inputs as regression tests | Dropped. Within minutes, the generator and the snapshot format had changed under them. Each finding has a named test instead |

## Findings

| # | target | bug | who can cause it | fix |
| --- | --- | --- | --- | --- |
| 1 | `validator`, `driver`, `relay`, within 3 s | After an announcement of incarnation 2^32 - 1, choosing the next one overflowed | The holder of the validator's own key | The validator logs an error and stays in recovery |
| 2 | `ledger`, within 3 s | A snapshot whose balances exceed the supply loaded, and an audit overflowed | A faulty writer; the checksum stops disk damage | After loading, one pass checks the supply, the sum of the sequences and the counters |
| 3 | `relay`, within 30 s | An archive position near 2^64 overflowed the relay's cursor arithmetic | The relay's own validator | Decoders refuse a cursor or an archive length above 2^40, in responses, checkpoints and snapshots |

No finding could be triggered by a client or by f dishonest peers. The cost of the pass of fix 2 at start-up is not measured.

## Executions after the fixes

One core per target on a heavily loaded machine, without a sanitizer. No run failed.

| target | seconds | executions | edges |
| --- | --- | --- | --- |
| `validator` | 300 | 37,724 | 9,495 |
| `driver` | 300 | 23,495 | 13,055 |
| `relay` | 300 | 23,593 | 14,469 |
| `ledger` | 120 | 10,526 | 3,181 |
| `storage` | 60 | 212,758 | 1,966 |
| `signatures` | 60 | 42,683 | 126 (the kernels are not instrumented) |
| `messages` | 35 | 1,852,907 | 2,748 |
| `stream` | 35 | 2,602,455 | 2,209 |
| `certificates` | 35 | 2,655,241 | 1,775 |
| `framing` | 35 | 2,002,338 | 60 |
| `wallet` | 35 | 297,157 | 2,596 |
| `json` | 35 | 1,732,623 | 2,346 |
| `toml` | 35 | 1,221,503 | 2,760 |
| `csv` | 35 | 28,642 | 785 |
| `genesis` | 35 | 272,899 | 319 |
| `values` | 35 | 2,317,492 | 190 |
| `checkpoint` (before fix 3) | 30 | 136,618 | 4,857 |

One execution of a stateful target is a whole scenario with real signatures. Their coverage was still growing when the runs
ended, so longer runs are worthwhile.

## Open

- The ledger maps as many accounts as a snapshot's header states, up to 2^32. Only the checksum protects that count. The
  `ledger` target ran at 86 executions per second, presumably for that reason, and now skips counts above 65,535.
- From reading, not measured: a slot query of about 40 bytes can return transfers of 1.3 MB from each validator, if the sender
  has equivocated with the largest transfers. Admission charges such a query by its count of slots, not by its reply.
