# Validator key changes

**Problem.** The committee's keys were fixed at genesis, so each lost key and each departed company used one of the f faults for ever.
A change must not pause payments, make validators talk to each other, or alter a byte until the first one happens.

## Model

`crates/model/src/key_changes.rs` runs three holders of one seat at once, with n = 4 and one liar. No holder learns that it is replaced.

| removed rule | disk losses | states | result |
| --- | --- | ---: | --- |
| None | 2 | 680,441 | At most one certificate, in 1.2 s |
| Two keys never share a version | 0 | 1,589 | Both new holders recover into one incarnation, and vote differently |
| The incarnation includes the version | 0 | 3,393 | The same, if they start together |
| The new holder recovers | 0 | 234 | It votes against an inherited lock |
| A quorum counts each seat once | 0 | 1,553 | The old and the new key fill a quorum |

Approvals, spreading and the handover of the watermark are not modelled. The simulator runs them.

## Which key has signed

| option | verdict |
| --- | --- |
| A key version beside `signer` in every statement, as [first planned](future-encodings.md) | A new wire version, and a new field in every JSON read. |
| A flag in the signature's three unused bits | Uniform, but an invalid signature would have an ambiguous encoding. |
| Try each key of the seat | A forged signature costs one verification for each key, and a departed company could sign delegations for ever. |
| **A view names the version. Any other statement needs the current key** | Chosen. Reads, attestations and heartbeats are never stored, so nothing is lost, and no format changes. |

Its price: a key change ends the delegations of the old key, also in a routine rotation. A backdated delegation cannot be told from an old one.

An incarnation is a `u64` in memory, with the version in its high half, so every comparison stayed as it was. `Status` and `LockVote` needed another escape than 0, which is their usual value.
The watermark stores the version too. With the count alone, a new key would take the old key's range for its own.

A new key first announces the count 1. Without that, a leaked old key could restart each attempt with a higher announcement of its own.

## How a process learns of a change

`Committee` only grows, behind a lock, so every holder of one `Network` follows at once. Before the first change, a signature check adds one atomic load at most, and a batch one read lock.

| option | verdict |
| --- | --- |
| Votes carry the changes | 1.9 KB for each change at n = 40, in every certificate. |
| A request on the existing connections | Release 0.4.0 closes the connection. It also fails once every pinned key is replaced. |
| **A separate connection to any key, after a hint and every 5 s** | Chosen for servers and direct clients. The hint is an unknown version or a TLS key mismatch. |
| **The gateway sends them before its replies** | Chosen for Rust clients, so no reply looks forged. Each connection gets all changes again. |
| **A request after a reply that fails** | Chosen for the SDKs, which then need no new header in two hosts. |

Relays spread changes like the issuer's orders. That alone is not enough: a validator that has missed a change refuses the new holder's delegation, and a standby stores nothing. So a relay also hands its own validator what it has fetched.

## What went wrong

- The driver took a signature's index in the key table for its signer, and a vote without a key for a verified one. Both were true only with one key for each seat.
- The driver counted a vote with an unknown key in its view as a forgery, and never asked that validator again for the batch. Every honest view has the new key within a second. It now retries.
- We expected an indexer to learn enough from key mismatches. It keeps its connections, and never meets a seat that has moved, so it refused every later record until it polled too.
- Under load, the process test sometimes waited two minutes for a new holder, and we suspected a lost key change. The holder had exited at once, because the killed one still had the admin port.
  The test took the end of `/proc/PID/exe` for the exit, which is that of the main thread alone. At a load average of 250, the other threads kept the port in 16 of 16 kills, for up to 1.2 s.

## Figures

`workloads/key-change.toml` has 7 validators, 1,000,000 accounts and 30,000 payments per second, and replaces six seats beside a liar. One run of the test profile, on 10 cores:

| unfinished | p50 | p99 | maximum | slowest new holder, from an empty disk | audit |
| ---: | ---: | ---: | ---: | ---: | --- |
| 0 | 10.8 ms | 35 ms | 90 ms | 3.9 s | passed |

A certificate file at n = 4 has 315 bytes before any change, and 1,739 with four. The cost without a change, and the delay of an uninformed gateway on a slow network, are not measured.

## Simulator

Seed 1,758 reported lost transfers. A new holder had lost its archives, and a restart in its recovery returned it to the old key's log, as [designed](../docs/reference/recovery.md#a-log-that-returns).
The checker recognized such a return only by the phase `checking`, which a new key never has. It now also requires that log's locks and acknowledgments of the new holder.

In seed 1,836 the simulated issuer stopped 0.5 s after its last orders, although every validator had refused them: a new key had approved their configuration, and its change had not spread yet. It now resubmits until they are acknowledged.

## Two keys with one version

We took 16 bits of a hash for a unique version. That holds between honest proposers only: `committee propose` gave two keys one version after 331 and 630 runs, and every operator approved both.
At n = 4, two validators then stored one key and the third the other. No recovery completed, because a report with the other change is invalid, and payments stopped with the one faulty seat.
A later change of that seat did not help.

| option | verdict |
| --- | --- |
| A version with the whole hash | 32 bytes for each changed seat in every vote. |
| The lower key wins a collision | Certificates with the other key's vote would stop verifying. |
| **Each approver records the versions that it has approved** | Chosen. Two quorums share an honest operator, as for votes. Its price is a file that the operator must keep. |

An approver also requires the next counter. It had accepted 65,535, after which no proposal could replace that holder.

Seed 16,527 reported 5 of 6 transfers, and was the checker's error too. During a recovery after the loss of the archives, a corrupt byte destroyed the watermark's newest copy,
which moved it from commit 15 to 14. The checker identified the lost log by that position, so at the key change it replaced its record with the state of the abandoned recovery.
The log then returned whole; only the validator's own relay had submitted the sixth transfer. The record now follows the watermark through damage, so such a log
is held to everything that it had stored, also without a key change.
