# Every store is a device

[Slot ownership](slot-ownership.md) has replaced `exclusive`, and the agreement on every transfer.

**Problem.** In 0.4.0 a store agreed on a slot only if its user had given it a device number. With default options, two copies that paid at once
with `--direct`, each 50 ms from half of four honest validators, locked the account in the first round. Two Python wallets of one key did so in 1 of 20 trials.
A state query leaves no trace at a validator, so [no wallet rule without an agreement](bugs/two-devices-freeze-an-account.md) can order two stores.

**Decision.** Every store agrees before it signs. `exclusive` skips only that, so the mode without a number is gone: all transfers have a number, the marker and a
[key tag](bugs/two-devices-pay-one-key.md). The marker has one assigned value, and [a second one has a cost](bugs/random-bytes-look-like-a-key-tag.md).

## The automatic number

| option | result |
| --- | --- |
| 0 for every store | It prevents the lock. But each payment of one phone outdates the other, which then needs a restore. |
| Random at the first state query | A store and its backup draw different numbers, so the backup follows its newer copy instead of stopping, and makes payments that the copy has cancelled. |
| Follow a transfer with the own number too | The same, for every backup. |
| 0 until a restore of an imported or outdated store, and then random | Chosen. Copies share a number, so a backup stops. The original and a restored phone never share one. |

Two restored phones draw one number with a probability of 1/255. One then stops like a copy, and its restore draws again. The nonce has no room for a longer number.

## Result

Four validators on loopback:

| scenario | result |
| --- | --- |
| The two copies above, 20 rounds | No lock. In each round one paid, and the other stopped with exit code 9. |
| Two restored Python wallets without options, 80 trials | No lock. Both paid in 79. In one, a wallet stopped as a copy does, which fits the collision rate. |

## Cost

The median of sequential payments in ms, in three runs with alternating variants. The devnet had four validators and under ten accounts, with TLS and fdatasync. It shared
four cores with the wallet and with other tests, on a machine with a load average of 45. The new command line is an optimized test build, and 0.4.0 a release build.

| wallet | 0.4.0 | `exclusive` | default |
| --- | --- | --- | --- |
| `wallet pay`, 21 processes per run | 45.6, 42.1, 45.3 | 47.2, 44.1, 45.9 | 61.4, 58.7, 62.0 |
| One open Python wallet on SQLite, 50 payments per run | not measured | 18.0, 20.2, 14.4 | 51.0, 59.5, 44.0 |

An open wallet needs four round trips instead of one. The state query and both phases are not batched, so each validator signs them singly, and a Rust wallet opens a
connection to every validator for each state query. The effect on a network's capacity is not measured.

## What the change of default broke

- **A signer's failure.** A device retried it for ever, because its first request is a state query or a ballot, not the transfer. Such a failure now ends the unproposed payments
  with `SignerFailed`, as before, and both signatures are verified.
- **A backup without an indexer** waited for every certificate that it lacked. It now stops at once if the last one has its own number. Behind a gateway alone it gets no certificate, and
  reports a missing transfer instead of an outdated copy.
- **A new store** that had never queried stopped at the first transfer of a restored phone. It holds no payment that a copy could share, so it now follows from sequence 0.
  Deciding that at the first state query was too late: in the simulator, a store restarted with a payment before that query had ended. The first payment's commit decides it too.
- **A payroll** looked up each recipient twice, once for the ballot's fee check. That check now uses the fee quote.

**Tests.** `crates/wallet/tests/machine/devices/defaults.rs` and `crates/cli/tests/cli/devices.rs`. The simulator opens an account's only store in either mode.
