# The ledger's components

## Problem

At `d945f4a`, `Ledger` had 12 fields and 73 methods in nine files, and any method could change any field. Three hazards
followed, each in the way of checkpoints, holds and account signers:

- Every mutation had to call `save_for_snapshot` first. A missed call would corrupt only a snapshot taken under load.
- `check_debit` served both the vote rule and the apply rule. A signer check added there would let one certificate disable
  another, and validators would diverge by delivery order.
- Nothing said which state is equal at all validators, and a checkpoint must hash exactly that.

The constraints were identical disk bytes, an identical simulator trace, and no more CPU per transfer.

## Decisions

Only the chosen option of each row was built. The others were rejected by reasoning.

| question | chosen | rejected |
| --- | --- | --- |
| Where does an account's lock key live? | In the account's cache line, as the separate type `Annotations`, with a separate accessor | A map inside `LockTable` gives cleaner ownership, but adds a lookup to each vote and debit |
| Who copies an archived slot for a snapshot? | `AccountStore` copies the row and `LockTable` the slot. The writer joins them | Encoding at the first write, as before, makes the account store know locks and the snapshot format. A separate section of locks changes the bytes |
| How do callers query locks? | `LockReader` borrows the lock table and the accounts | Passing both at each call site; a forwarding method on `Ledger` for each query |
| Where does replay live? | `LedgerLoader`, which yields a `Ledger` only when the postponed locks are restored | Methods of `Ledger`, with which a half-loaded ledger can vote |
| Do the rules share the sequence and balance check? | No. About five lines exist twice | A shared helper is the hazard above |

Copied rows are now encoded by the snapshot's step and not by the payment that changes them. A step therefore writes at
most 16,384 copies, so that a stalled disk cannot turn the backlog into a pause. A waiting copy takes 40 bytes.

`insert_lock` asserts that the slot is unlocked. A log that locks a slot twice used to leak the first lock silently, and
would now have reached that assertion, so the loader refuses it with `Inconsistency::RepeatedLock`.

## Result

`Ledger` has 4 fields and 25 methods, all in one file: a constructor, six accessors, and calls into the components.

Instructions per transfer, by callgrind, of the release build of `state_thread 100000 200`: 100,000 accounts, batches of
200, 40 validators, 2 million live and 2 million imported transfers, one thread, no signatures and no I/O. One run each.
`perf stat` has no instruction counter on this virtual machine, and the machine was too busy for wall-clock times.

| step | `d945f4a` | components |
| --- | --: | --: |
| precheck | 744 | 744 |
| lock | 561 | 552 |
| apply, live | 1,032 | 938 |
| `apply_step` alone, mean of live and imported | 798 | 698 |

The gain in the apply step was not traced to a single change. Instruction counts do not show cache misses; the row layout
and the prefetch groups are unchanged.

The trace hash of seeds 0 to 63 is `fea026b4b75e7c5d` before and after. The simulator never has a snapshot of several
chunks, so the log payloads and chunks of the 30 seeds of `snapshot_taken_during_changes_equals_the_log_up_to_its_start`
were also hashed at both commits. They are equal.

## What remains mixed

A row still holds `last_record`, a local archive position, and a snapshot still interleaves accounts with archived slots
and uses local account indexes. Separating those changes the disk format.
