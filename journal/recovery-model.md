# Model checking disk-loss recovery

## Problem

A validator that loses its disk forgets votes that an attacker may still hold. Recovery fences those votes with
incarnation numbers. Its safety argument is an induction over overlapping recoveries, and the failing interleavings
have over 20 ordered steps, which random tests rarely produce. The implementation also differs from the first design in
four ways that nobody had checked:

- A rolled-back validator keeps its old disk, and merges its old lock like a reported one.
- A report is a series of separately signed pages, each with the view and archive position at its signing time.
- A validator records any valid announcement at any time, also while recovering.
- A restart in mid-recovery begins a new attempt, which may choose the same or a lower incarnation.

`crates/model` specifies one slot and two conflicting transfers, and checks with stateright 0.31 that both are never
certified. The crate documentation states the abstractions and why each is sound.

```
cargo test -p quorumpay-model
cargo run --release -p quorumpay-model -- --validators 7 --losses 3 --threads 8
cargo run --release -p quorumpay-model -- --validators 7 --losses 2 --without compatible-reports --search breadth-first
```

## Result

With all rules, no configuration below reaches two certificates. Every search ran to completion. A loss is a wiped or
rolled-back disk. A restart is a new recovery attempt without a loss. "All actions" turns off the monotonicity
reduction. Times are single release-build runs on a shared, loaded 32-core AMD EPYC machine.

| n | losses | restarts | all actions | states | threads | time | in `cargo test` |
| --- | --- | --- | --- | ---: | --- | ---: | --- |
| 4 | 3 | 0 | no | 12,094 | 1 | 0.03 s | within the next row |
| 4 | 3 | 2 | no | 325,219 | 1 | 0.8 s | yes |
| 4 | 5 | 0 | no | 385,080 | 8 | 0.6 s | |
| 4 | 2 | 0 | yes | 299,878 | 1 | 2.0 s | yes |
| 4 | 2 | 1 | yes | 2,378,795 | 8 | 4.0 s | |
| 4 | 3 | 0 | yes | 7,677,799 | 8 | 12 s | |
| 4 | 3 | 1 | yes | 69,650,127 | 8 | 124 s | |
| 5 | 2 | 0 | no | 7,615 | 1 | 0.02 s | yes |
| 6 | 2 | 0 | no | 33,873 | 1 | 0.1 s | yes |
| 7 | 2 | 0 | no | 39,106 | 1 | 0.1 s | within the next row |
| 7 | 2 | 1 | no | 664,730 | 1 | 3.3 s | yes |
| 7 | 2 | 2 | no | 6,631,990 | 8 | 8.3 s | |
| 7 | 3 | 0 | no | 1,861,326 | 8 | 2.4 s | |
| 7 | 3 | 1 | no | 32,722,116 | 8 | 40 s | |
| 7 | 4 | 0 | no | 55,433,593 | 8 | 72 s | |
| 7 | 2 | 0 | yes | 276,325,792 | 8 | 745 s | |

The crate's tests take 7 s on two cores. State counts vary by about 0.1% with the visiting order, because the symmetry
reduction does not break every tie.

Every run also reached these states, so the result is not vacuous: a certificate; a completed recovery; a certificate
with a recovered validator's vote; a recovered validator that abstains; a validator that has voted for both transfers;
with n = 7, two recovering validators that hold report quorums at once; with three or more attempts, a recovery that
completes below an abandoned announcement.

## What the model changed

- **One rule was missing.** "Adopt the maximum of the views" must not apply to the validator's own entry. A report can
  carry a higher, abandoned announcement that only one validator recorded. A validator that takes it as its incarnation
  signs votes that its next recovery does not fence (counterexample 10). It must begin a new attempt instead.
- **Paging needs its own rule**: one incarnation for all pages of a report (counterexample 9).
- **A wrong guess.** We expected the rule on status sources to matter only from n = 7. It fails at n = 4 with three
  losses (counterexample 6). Only counterexamples 5 and 9 need n = 7: without those rules, n = 4 is still safe with three
  losses and two restarts.

## Counterexamples

Each list removes one rule (`--without NAME`) and ends with certificates for both A and B. Except for 3b, they are
the checker's traces, with independent steps reordered so that each recovery reads as a unit. Validators v0, v1, ... are honest. The f
Byzantine validators are left out: they sign both transfers, and give every status and report with no locks and an empty
view. So n = 4 needs 2 honest votes, 1 honest status and 2 honest reports, and n = 7 needs 3, 2 and 3. "Wiped" means that
the validator restarts with an empty disk. **Expected** is what a regression test of the implementation asserts.

### 1. `compatible-votes` (n = 4, one loss)

1. v0 votes for A and is wiped.
2. v0 recovers as incarnation 1, with reports from v1 and v2.
3. v1 votes for A. v0 and v2 vote for B.

Expected: the A votes of v0 (incarnation 0) and v1 (whose view has v0 at 1) do not form a certificate.

### 2. `watermark-covers-reports` (n = 4, two losses)

1. v0 votes for A, is wiped and announces 1.
2. v1 reports to v0. Its data directory is rolled back to just before it recorded the announcement.
3. v1 restarts, detects nothing, and votes for A with an empty view.
4. v2 reports to v0 after voting for B. v0 finishes and votes for B.

Expected: v1 starts recovery in step 3.

### 3. `catch-up` (n = 4, one loss)

1. v0 votes for A, is wiped and announces 1.
2. v1 reports to v0.
3. v2 votes for A and applies the certificate (v0, v2), which releases its lock. It reports to v0, with no lock.
4. v0 finishes without v2's archive. v0 and v1 vote for B.

Expected: v0 does not finish before it has applied A, and then refuses B.

### 3b. Catching up only to the last page (n = 4, one loss)

The model takes the maximum archive position over a report's pages. The first implementation took the last page's, but
the relay chooses the order in which pages are signed. We found this variant of 3 by comparing the code with the model;
it is not a checker trace.

1. v0 and v2 vote for A. v2 has enough other locks for two pages, and the slot is on the first.
2. v0 is wiped and announces 1. v1 reports to v0.
3. v2 signs its last page, applies A's certificate, and then signs its first page, with no lock on the slot.
4. v0 receives the pages in account order, catches up to the last page's position, and finishes.
5. v0 and v1 vote for B.

Expected: v0 does not finish before it has applied A.

### 4. `adopt-views` (n = 4, two losses)

1. v0 votes for A, is wiped, and recovers as 1 with reports from v1 and v2.
2. v1 is wiped, and recovers as 1 with reports from v0 and v2, without adopting their views.
3. v1 votes for A, with v0 at 0 in its view. v0 and v2 vote for B.

Expected: v1's vote has v0 at 1.

### 5. `compatible-reports` (n = 7, two overlapping losses)

1. v0 votes for A, is wiped and announces 1.
2. v1 reports to v0, and is wiped.
3. v1 recovers as 1, with reports from v2, v3 and v4. None of them has seen v0's announcement.
4. v2 and v3 report to v0, with v1 at 1 in their views. v0 finishes with those and v1's report from incarnation 0.
5. v1 and v4 vote for A. v0, v2 and v3 vote for B.

Expected: v0 does not finish in step 4, and requests v1's report again.

### 6. `active-status-sources` (n = 4, three losses)

1. v0 is wiped, and recovers as 1 with reports from v1 and v2.
2. v1 is wiped and announces 1. v0 reports to it.
3. v0 votes for A as incarnation 1, and is wiped.
4. v0 counts the status of v1, which is still recovering and has an empty view, and announces 1 again.
5. v2 reports to both. v1 finishes and reports to v0. v0 finishes.
6. v2 votes for A. v0 and v1 vote for B.

With n = 7 and three losses (an undirected search, 1,866,352 states, 11 s):

1. v0 votes for A and v1 for B. v2 is wiped and announces 1.
2. v0 reports to v2 and is wiped. v3 and v4 report to v2, which finishes.
3. v2 votes for A as incarnation 1, and is wiped.
4. v2 counts the statuses of v0 (recovering) and v1 (which never saw the announcement), and announces 1 again.
5. v2 finishes with reports from v1, v3 and v4.
6. v3 votes for A. v2 and v4 vote for B.

Expected: the recovering status does not count in step 4, and the announcement is 2.

### 7. `active-reporters` (n = 4, two losses)

1. v0 and v2 vote for A, and v1 for B. v0 and v2 are wiped.
2. v0 announces 1, and finishes with reports from v1 and from v2, which is still recovering.
3. v0 votes for B.

Expected: v2 signs no report.

### 8. `report-conflicts` (n = 4, two losses)

1. v0 and v1 vote for A, and v2 for B.
2. v0 is wiped, recovers with reports from v1 and v2, and abstains.
3. v1 is wiped, and recovers with reports from v2 and from v0, which shows no lock.
4. v1 votes for B.

Expected: v0's report has both transfers, and v1 abstains.

### 9. `single-incarnation-reports` (n = 7, two overlapping losses)

1. v0 votes for A, is wiped and announces 1.
2. v1 signs the page that covers the slot, and is wiped.
3. v1 recovers as 1, with reports from v2, v3 and v4, and votes for A with v0 at 0 in its view.
4. v1 signs the remaining pages as incarnation 1, so its report appears compatible with later ones.
5. v2 and v3 report to v0, which finishes.
6. v4 votes for A. v0, v2 and v3 vote for B.

Expected: v0 discards v1's earlier pages in step 4, and requests the report from its first page.

### 10. `reject-higher-own-incarnation` (n = 4, four losses, or two losses and two restarts)

1. v0 is wiped and announces 1, which only the Byzantine validator sees.
2. v0 is wiped, is shown that announcement in the Byzantine status, and announces 2. Only v1 records it.
3. v0 is wiped, gets its honest status from v2, and announces 1. v1 and v2 report.
4. v0 adopts incarnation 2 from v1's view, finishes, and votes for A as incarnation 2.
5. v0 is wiped, gets its honest status from v2, which knows only 1, and recovers as 2.
6. v1 votes for A. v0 and v2 vote for B.

Expected: v0 begins a new attempt in step 4, above 2, and signs no vote before that attempt completes.

## Modelling choices

- **No network.** A set of in-flight messages would multiply the states by every subset of old votes and reports. The
  state holds only the partial certificates and quorums that the adversary will use. We did not build the other form.
- **Monotonicity** alone divides the states by 635 at n = 4 with three losses (7,677,799 against 12,094), and by 7,066
  at n = 7 with two. We had planned a directed search for n = 7 with three losses; with this reduction the exhaustive one
  takes 2.4 s. The runs with all actions check the argument.
- **Symmetry** is applied in the state's hash. Stateright's own reduction works only in depth-first search, and short
  counterexamples need breadth-first search. A unit test checks that renaming commutes with every step. We did not
  measure its gain alone.
- **A failure.** Stateright replaces a discovery with a later one, so a first trace continued past its second
  certificate. Unsafe states now have no successors. Traces are short, but not always the shortest.

## Limits

- Safety only, one slot, at most 7 validators, and the bounds in the table. The model is not derived from the
  implementation: the regression tests and the simulator connect the two.
- Funding, deferred certificates and the archive's records are reduced to one fact: whether the slot's certificate is
  applied. Catch-up is assumed to establish that fact; the hash chain that proves it is not modelled.
- The watermark's two copies, the start-up status check and undetectable whole-machine rollbacks are not modelled.
- The model assumes that nonces never repeat, and that a restart cannot make a recovering validator look active.
- Stateright identifies states by a 64-bit hash. A collision, which would skip a state, has a probability of about
  N² / 2⁶⁵: 3 in a million for 10 million states, and 2 in 1,000 for the largest run.
