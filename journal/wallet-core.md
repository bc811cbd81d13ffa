# One wallet core

## Problem

Rust, Python and TypeScript each had a wallet, and the simulator ran only Rust's. They had drifted: only the SDKs could restore
through a gateway or store the certificate of one output, and only Rust could not get past a sequence without its certificate.
The opening fee and pruning each needed new rules, which would have been written three times.

## Structure

| option | result |
| --- | --- |
| Replay the simulator's traces in both SDKs | Not built. It finds differences, but every rule is still written three times. |
| Bind only the state machine | Not built. Failover, timeouts, the checksum trie and the waiting calls would stay duplicated. |
| Tokio and an HTTP client inside the Python module | Not built. WebAssembly has neither, so TypeScript would need a second design. |
| Everything but I/O in Rust | Chosen. `crates/sdk` runs calls as futures on no runtime, and returns requests for HTTP, the store and the signer. |

A host has one timer, and no timeout of its own. That fixed the trickled headers that stalled Python: `httpx` restarts its timeout at
each read, whereas the core cancels the request at its deadline.

Values cross through `pythonize` and `serde-wasm-bindgen`. The first takes `True` for an integer, and the second a `number` for a
`bigint`, so each host still checks the type of an amount.

The documented TypeScript calls are synchronous, so the module is embedded as base64 and compiled at the first call. That file had
3.3 MB with the release profile (1.1 MB with gzip), and has 1.9 MB (0.78 MB) with `opt-level = "s"` and full LTO.

## An asynchronous store under a synchronous machine

| option | result |
| --- | --- |
| Load the whole store when it opens | Not built. Memory grows with the history, and a user's `Store` need not list its keys. |
| An async `Store` trait | Not built. The simulator and the fuzzer would need an executor. |
| A cache whose misses are fetched before each step | Chosen. A step needs one round for each level of the trie and each dependent read, whatever its number of payments. |

The plan was that `poll` reads nothing. The opening fee broke that within the hour, because it looks up recipients at signing. So a miss
in `poll` postpones the action by one step.

Python's `enqueue`, for 100,000 payments in commits of 4,000. Process CPU time, three alternating runs on an overloaded 32-core machine:

| | µs per payment, last commit | µs per payment, all | bytes per payment | s to open with all unfinished |
| --- | --- | --- | --- | --- |
| 0.2.0: no checksums, no check of recipients | 65 to 89 | 86 to 95 | 210 | 1.5 to 1.8 |
| The trie in Python | 421 to 478 | 377 to 433 | 534 | 8.8 to 9.6 |
| The core, before it looked up recipients for the fee | 113 to 132 | 87 to 93 | 492 | 2.9 to 5.1 |

## A pruned certificate

f + 1 signed reads prove that the slot is used, but not by which transfer. Giving up at once would turn each lost reply into an
`indeterminate` payment, so the wallet alternates between resubmitting and asking the indexers. Only `outcome_unknown` counts towards
giving up, so an outage does not, and it takes four, so one lying gateway does not. The store remembers the transfer, and a later
import turns its payments into receipts.

## Several devices

A device must follow other devices' transfers, but a backup of a device must stop at those of its own newer copy.

| option | result |
| --- | --- |
| Follow everything, and require confirmation for an equal payment | Not built. Two phones could never pay one shop the same amount unconfirmed. |
| A keyed tag of 16 bits in the nonce | Not built. One foreign transfer in 65,536 would stop the device. |
| A number that the user assigns, in the nonce's first byte | Chosen. Two devices with one number stop, like copies. The nonce keeps 24 random bits, and payees see the number. |

The number takes effect only after a state query has shown that the wallet is current, and it never changes. Otherwise a backup from
before the setup would take its newer copy's transfers for another device's. Devices that sign within one round trip can still lock the
account, because releases are not built.

## LevelDB

A corrupt table aborted Node.js, and the hashes that `close` recorded missed every table written since. The store now verifies
LevelDB's own block checksums before it opens, which needs no file of ours. Damage while the store is open can still abort the process.
