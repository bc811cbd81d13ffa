# Model checking cancellation

## Problem

A signed payment stays payable for ever, even if no validator has seen it. A checkout needs it to end as paid or as never paid.
The design of [release-model.md](release-model.md) does not give that: a delayed transfer and a release with reserve 0 can split four honest
validators 2–2, and the release that then closes the slot holds the amount, with an unknown outcome. A signed deadline, after which validators
promise never to accept, splits them in the same way.

`crates/model` checks the design, because it changes voting and recovery. [expiry-servers.md](expiry-servers.md) describes its implementation.

## Design

Validators read no clock. The owner signs up to three further requests for the slot, and each has its own certificate.

| request | a validator refuses it if it stores | its certificate |
| --- | --- | --- |
| Transfer | Another transfer's lock, or the revocation | Pays |
| Revocation | Any lock | Is never applied. It shows that the transfer's own votes cannot reach a quorum |
| Cancellation, with the revocation's certificate | A confirmation | Closes the slot without a payment |
| Confirmation, which also locks its transfer | Another transfer's lock, or the cancellation | Pays |

The first round may split, and the second cannot, because an honest owner signs only one of its two requests: the cancellation if the
revocation is certified, or the confirmation if a validator shows the transfer. Reports carry all of these requests.

## Removed rules

`--without NAME` removes one rule. Each row is a test at n = 4 with at most one disk loss, which asserts the violated invariant.

| rule | counterexample |
| --- | --- |
| **Paid and cancelled** | |
| `lock-refuses-revocation`, `revocation-refuses-transfer` | One validator votes for both, in either order |
| `revocation-overrides-endorsements` | A voter of the revocation accepts the transfer, which one honest and f faulty votes endorse |
| `revocation-is-never-applied` | The revocation and the confirmation are both certified, which is legal |
| `cancellation-needs-certificate` | The voters of a certified transfer vote for the cancellation |
| `confirmation-refuses-cancellation`, `cancellation-refuses-confirmation` | One validator votes for both, in either order |
| `confirmation-keeps-revocation` | A validator votes for the revocation, the confirmation and the transfer. The others certify the cancellation |
| `confirmation-votes-are-separate` | Its confirmation vote alone completes the transfer's certificate |
| `recheck-stored-request` | A wiped voter of the transfer inherits the lock and the revocation, and votes for the revocation |
| `report-revocation`, `report-cancellation`, `report-confirmations` | A wiped voter of that request votes for the one that it excludes |
| `compatible-votes` | A vote from before a disk loss is combined with later ones |
| **Two transfers are paid** | |
| `other-lock-refuses-confirmation`, `confirmation-takes-lock` | One validator votes for a transfer and for the other's confirmation |
| `revocation-is-outside-pair` | A wiped voter of B inherits A, B and the revocation, drops B, and confirms A |
| **An honest owner's slot cannot be closed** | |
| `cancellation-ignores-locks` | The delayed transfer reaches one honest validator after the decision to cancel |
| `owner-confirms` | One honest validator has the lock, and the faulty ones are silent |
| `cancellation-is-final-decision`, `confirmation-is-final-decision` | The two decisions split the honest validators |

## Searches with all rules

No completed search has a violation. Each also reached a cancellation beside a lock, and a payment beside a revocation's certificate.
Times are CPU times of single runs on a loaded 32-core machine, with the model optimized and its dependencies unoptimized.

```console
cargo run --release -p quorumpay-model -- --expiry --transfers 1 --losses 2 --honest-owner
```

| n | losses | transfers | other options | states | time | is a test |
| --- | --- | --- | --- | ---: | ---: | --- |
| 4 | 2 | 1 | | 292,571 | 3 s | yes |
| 4 | 1 | 1,2 | | 136,000 | 2 s | yes |
| 7 | 1 | 1 | | 250,498 | 5 s | yes |
| 4 | 1 | 1 | `--all-actions --check-availability` | 441,690 | 10 s | yes |
| 4 | 2 | 1 | `--honest-owner` | 444,004 | 7 s | yes |
| 4 | 3 | 1 | | 4,223,555 | 56 s | no |
| 4 | 2 | 1,2 | | 8,665,893 | 146 s | no |
| 4 | 3 | 1 | `--honest-owner` | 4,055,402 | 66 s | no |
| 7 | 1 | 1 | `--honest-owner` | 1,994,185 | 56 s | no |

A search with n = 7, two losses and one transfer had no result after 358 s, so overlapping recoveries are not checked with these requests.
Without `--expiry`, the two searches that we compared visit exactly as many states as before (325,219 and 621,521).

## Modelling choices

- **The existing slot model got the new requests**, instead of a second model with a simpler recovery. So they meet the same statuses,
  incarnations and reports as transfers. Releases, holds, signer changes and the ledger model, which checked only their apply rules, are deleted.
- **A faulty reporter may add any signed request** to a recovery, also a cancellation without a certificate.
- **The honest owner may confirm at any step**, which covers every timeout.
- **A slot can be closed** if an honest validator has applied a certificate, or all honest validators accept the requests that remain: the owner's
  decision, or the revocation and the cancellation, or the confirmation of a transfer that one of them shows. The owner does not resend the transfer, and
  faulty validators withhold their votes. The invariant is checked in every state without a recovery.

## Limits

The limits of [recovery-model.md](recovery-model.md) apply. The model has one store of the owner's key, so it does not cover how several devices
agree on the decision. Fees, admission, encodings, relays and checkpoints are not modelled. The closing check ignores views: a validator
with a superseded incarnation recovers first.
