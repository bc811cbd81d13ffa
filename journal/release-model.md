# Model checking releases

[cancellation-model.md](cancellation-model.md) replaces this design, whose models and options are deleted.

## Problem

Two signed transfers for one slot can lock an account for ever. The planned remedy is a **release**: the owner signs
(slot, reserve), and its certificate advances the sequence and moves the reserve into a **hold**. A transfer certificate
that appears later is paid from the hold. A release with reserve 0 is a **cancellation**.

The product does not implement releases yet. They give a slot several certificates and add state that recovery must
carry, so we checked the design first. `crates/model` has two models for it:

- The **slot model** is the model of [recovery-model.md](recovery-model.md), generalized from two transfers to up to six
  signed requests: transfers, releases and a signer change (another planned request that takes a slot).
- The **ledger model** delivers certificates to one validator, in every order and any number of times.

```
cargo test -p quorumpay-model
cargo run --release -p quorumpay-model -- --validators 7 --losses 2 --transfers 1,2 --releases 0,2 --threads 6
cargo run --release -p quorumpay-model -- --losses 1 --transfers 2 --releases 1 --without report-releases --search breadth-first
cargo run --release -p quorumpay-model -- ledger --accounts 3 --max-amount 1
```

## The design that was checked

- **Vote.** A release is accepted if its slot is next, the balance covers the reserve, and the reserve covers every locked
  or inherited transfer. The validator keeps the lowest accepted or inherited reserve, and accepts no transfer above it.
  A signer change is larger than any reserve. A held slot gets no vote.
- **Apply.** A release for the next slot creates the hold, or is deferred while the balance is too low. A lower release
  lowers the hold, and a transfer is paid from it. In both cases the rest is refunded to the balance.
- **Settled.** A certificate is settled when applying it can no longer change the state: the sequence has passed its
  slot, and either there is no hold, or it is a release whose reserve is at least the hold. Acknowledgments, deferral,
  archiving, pruning and recovery use this test.
- **Recovery.** Reports include the lowest release, and recovery adopts the lowest reserve. An abstaining validator keeps
  and reports a **pair** of funded transfers, one of which is the largest. Equivocation proofs never change the pair.

## Findings

With all rules, no search violated the design's safety invariants, and every rule that we removed turned out to be
needed. The design had one error outside those invariants, and it keeps one limit.

### 1. Error: applying a release must not delete the locks

A payee may hold a one-output certificate, which proves its payment but lacks the other outputs. The plan is that
validators find the whole transfer among their locks. But the design dropped a slot's locks when the sequence passed it.
We added an invariant for this (`--check-availability`): while no validator is recovering, some honest validator stores
the certified transfer or has applied it. It fails at n = 4 with no disk loss:

1. v0 and v1 vote for a transfer. The payer gives the payee a one-output certificate, and delivers nothing.
2. v0 and v2 vote for a release that covers the transfer.
3. All validators apply the release and drop their locks.

The payment is final and the hold covers it, but only the payer has the bytes that can claim it. The correction has two
rules, each with a regression test:

- **`hold-keeps-locks`.** A held slot keeps the locked transfers that its hold covers, until the hold is paid or lowered
  below them. Snapshots, pruning and the installation of a checkpoint must therefore keep them too.
- **`inherit-held-locks`.** Reports include these locks, and recovery adopts them although their sequence is not next.
  Their funding test is the hold, not the balance. Without this rule the transfer is lost once each of its honest voters
  has lost a disk (two losses at n = 4), and a hold can last for years.

With both rules the invariant holds in every search with at most two transfers.

### 2. Limit: a pair can drop the certified one of three transfers

1. v0 votes for A (amount 1). v1 and v2 vote for B (2), which is certified.
2. v1 is wiped. It inherits A, B and, from the Byzantine report, C (3), and keeps A and C.
3. v2 is wiped, and inherits A and C. No honest validator stores B.

Safety is intact, and B's whole certificate is still paid. Only a one-output certificate becomes unusable. This needs
three signed transfers and a disk loss at every honest voter: q - f validators, 14 of 40. We tried the correction, keeping
every funded inherited transfer instead of a pair, by a temporary change to `select_pair`. The invariant then holds with
two losses at n = 4 (100,881 states, and 5,317,735 with a release of 3). We kept the pair, because otherwise the owner and
one Byzantine reporter decide how many transfers a validator stores and reports for one slot.

### 3. Details that an implementation can easily miss

- **A retry is not idempotent, for either kind of request.** A recovered validator can store both a lock and a lower
  reserve, and must refuse both requests. The design said so only for the transfer. Accepting a release because it is
  already stored is equally unsafe (`recheck-known-release`). A release that covers the lock is still accepted.
- **Discard unfunded transfers before selecting the pair** (`pair-is-funded`). A Byzantine report of a large unfunded
  transfer otherwise displaces the certified one. Funding is known only after catch-up.
- **Catch-up by sequence alone allows a double-spend in the next slot** (`catch-up-until-settled`), not only a stale
  balance. The validator misses a refund, so it discards a reported lock as unfunded.
- **Today's ledger keeps an abstaining validator's first pair**: `select_new_locks` and `store_conflict` ignore later
  reports. That is correct without releases, and is counterexample `reports-raise-pair` with them.
- **A retry must also examine slots below the sequence** (`defer-until-settled`). If a release and a transfer of one slot
  are both deferred and the release applies first, the transfer is then payable from the hold.
- **A cancellation relies on positive amounts.** With `--transfers 0 --releases 0` both are certified. The product rejects
  zero amounts. Any future request that debits nothing must exceed every reserve, as a signer change does.

Two more follow from these by reasoning, and have no search of their own. The lowest reserve is state like a lock, so
snapshots, pruning and checkpoint installation must keep it for an open slot. And an admission rule, such as a minimum
reserve, must not filter reported releases: that would equal removing `report-releases`.

## Removed rules

`--without NAME` removes one rule. Each row is a test that asserts which invariant fails. The slot tests run at n = 4, and
also check that the same bounds are safe with the rule. One loss is enough unless stated.

| slot rule | violated invariant | counterexample |
| --- | --- | --- |
| `reserve-covers-locks` | Coverage, cancellation | A validator votes for a transfer, and then for a lower release |
| `reserve-limits-transfers` | Coverage | The same votes in the other order |
| `recheck-locked-transfer` | Coverage | A voter of a certified release is wiped, inherits it and a larger lock, and votes for that lock |
| `recheck-known-release` | Coverage | A voter of a certified transfer is wiped, inherits it and a lower release, and votes for that release |
| `keep-lowest-reserve` | Cancellation | A validator votes for reserve 0, for reserve 1, and for a transfer of 1 |
| `signer-change-exceeds-reserves` | Coverage | A signer change and a release are both certified |
| `report-releases` | Coverage | A voter of a certified release is wiped, and votes for a larger transfer |
| `adopt-lowest-reserve` | Coverage | The same, after it adopts another reporter's higher reserve |
| `catch-up-until-settled` | One transfer | A wiped voter of A finishes without the refund that funds A, discards A, applies the refund and votes for B |
| `pair-has-largest` | Coverage | A wiped voter of 3 inherits 1, 2 and 3, keeps 1 and 2, and votes for reserve 2 |
| `reports-raise-pair` | Coverage | It already has the pair 1 and 2, from an old disk or a Byzantine report, and ignores 3 |
| `proofs-keep-pair` | Coverage | It has the pair 1 and 3, which a proof of 1 and 2 replaces |
| `pair-is-funded` | One transfer | A wiped voter of 2 keeps 1 and the unfunded 3, discards 3, and votes for 1 |
| `hold-keeps-locks` | Availability | Finding 1 |
| `inherit-held-locks` | Availability | Finding 1, with two losses |

Release votes also need the incarnation rules. The tests find a violation between one transfer and one release without
`compatible-votes` (n = 4), and without `compatible-reports` (n = 7, two losses).

| ledger rule | violated invariant | counterexample |
| --- | --- | --- |
| `reserve-covers-transfer` | No negative balance | A transfer of 2 is paid from a hold of 1. The slot model excludes this |
| `defer-unfunded-release` | No negative balance | A reserve above the balance is applied |
| `refund-remainder` | Constant supply | A hold is lowered, and the difference is lost |
| `acknowledge-only-settled` | Acknowledged is settled or deferred | A late transfer is acknowledged and skipped |
| `defer-until-settled` | The same | A deferred transfer is deleted when its slot's release applies |
| `defer-several-per-slot` | The same | A deferred release displaces its slot's transfer |
| `retry-after-refund` | Convergence | A refund funds the next slot's transfer, which stays deferred |
| `archive-unsettled` | Checkpoint and archive reproduce the accounts | A late transfer is applied and not archived |
| `prune-only-settled` | The same | A record is pruned although the checkpoint still holds its slot |

## Searches with all rules

Every search in these tables completed with no violation. Times are single release-build runs on one thread, unless
stated, on a shared, loaded 32-core AMD EPYC machine. The new tests take 24 s on one core in the development profile.

| n | losses | transfers | releases | other options | states | time |
| --- | --- | --- | --- | --- | ---: | ---: |
| 4 | 2 | 1,2 | 0,1,2 | | 878,415 | 4.8 s |
| 4 | 3 | 1,2 | 0,1,2 | | 14,877,146 | 85 s |
| 4 | 2 | 1,2,3 | 0,1,2 | | 5,983,750 | 46 s |
| 4 | 3 | 1,2,3 | 2 | `--restarts 1` | 41,523,854 | 231 s |
| 4 | 2 | 1,2,3 | 0,1 | `--balance 2 --signer-change` | 797,823 | 6.2 s |
| 4 | 2 | 1,2 | 1 | `--funded-by-refund` | 61,803 | 0.4 s |
| 4 | 1 | 1,2 | 0,2 | `--all-actions` | 2,443,773 | 32 s |
| 4 | 1 | 1,2,3 | 2 | `--all-actions` | 1,924,677 | 20 s |
| 4 | 2 | 2 | 1 | `--all-actions` | 1,063,956 | 10 s |
| 4 | 3 | 1,2 | 2 | `--check-availability` | 5,812,738 | 53 s |
| 7 | 1 | 1,2 | 0,1,2 | | 2,675,837 | 34 s |
| 7 | 2 | 1,2 | 1 | | 1,529,734 | 9.9 s |
| 7 | 2 | 1,2 | 0,2 | | 23,653,149 | 211 s |
| 7 | 2 | 1,2,3 | 2 | `--threads 4` | 80,666,938 | 392 s |
| 7 | 2 | 1 | 0 | `--restarts 1` | 1,285,549 | 12 s |
| 7 | 3 | 2 | 1 | | 3,618,904 | 21 s |
| 7 | 2 | 2 | 1 | `--funded-by-refund` | 622,433 | 7.3 s |
| 7 | 1 | 1,2 | 2 | `--check-availability` | 1,705,468 | 21 s |
| 7 | 2 | 1 | 1 | `--check-availability` | 28,438,666 | 431 s |

Each run also reached the states of [recovery-model.md](recovery-model.md) and these, where its requests allow them: a
transfer and a release that are both certified; a recovered validator with a lock above its reserve; and, in runs that
apply certificates, a hold with a certified late transfer.

Two searches with `--all-actions` at n = 4 had no result when we stopped them after 780 s: one loss with transfers 1,2 and
releases 0,1,2, and two losses with transfer 2 and releases 1,2.

| accounts | slots | largest amount | balance | `--archive` | states | time |
| --- | --- | --- | --- | --- | ---: | ---: |
| 1 | 4 | 2 | 3 | no | 258,496 | 2.0 s |
| 2 | 2 | 2 | 1 | no | 478,912 | 4.0 s |
| 2 | 2 | 3 | 2 | no | 19,351,424 | 306 s |
| 2 | 3 | 1 | 1 | no | 1,641,616 | 22 s |
| 3 | 1 | 3 | 2 | no | 233,992 | 1.7 s |
| 3 | 2 | 1 | 1 | no | 6,369,248 | 85 s |
| 2 | 2 | 1 | 1 | yes | 5,911,718 | 36 s |
| 3 | 1 | 2 | 1 | yes | 11,093,816 | 108 s |

## Modelling choices

- **One slot model, not two.** A slot became a status, a set of locks and a lowest reserve, and the recovery steps are
  unchanged. With the default of two equal transfers, the two searches that we compared visit exactly as many states as
  before (325,219 and 299,878). The larger state makes the first one slower, 2.0 s against 1.3 s.
- **Locks are no longer always monotonic.** The recovery model omits steps that only add a lock. A third lock can displace
  one from the pair, so with three transfers every recovery may also inherit any of them from a Byzantine report.
- **The pair's other transfer** is unspecified in the design. The model keeps the smallest. Votes depend only on the largest
  and on the existence of a conflict.
- **An equivocation proof is a step only when its rule is removed**, because otherwise no vote or report reads it.
- **The ledger model has no fixed set of certificates.** The adversary delivers any certificate that conflicts with no
  earlier one, so one search covers all sets, with gaps and unfunded debits. Instead of comparing orders pairwise, each
  state without a pending retry is compared with a reference that debits each slot once, and has no refund or deferral.

## Limits

- The limits of [recovery-model.md](recovery-model.md) apply. Liveness, wallets, relays and the opening of accounts are not
  modelled.
- Signers are not modelled. A transfer with the wrong signers is represented by one above the balance, since both are
  discarded at the same step. So it is always the largest transfer. How to compare the signers of a held slot's reported
  lock after a later signer change is an open question.
- The ledger model has one validator, one output per transfer and no bound on deferred certificates. Its checkpoint is
  any state that settled certificates produce; signing and installing one are not modelled.
