# Two honest devices froze their account

The agreement is now the default: [every store is a device](../every-store-is-a-device.md).

**Found by** the models that reviewed the journal, the docs and the protocol.

**Symptom.** Two numbered devices that paid within one round trip both saw an unlocked slot, and signed different transfers. Each
transfer locked half of the validators, so the balance could never move again.

**Cause.** A state query leaves no trace at a validator, so no rule of the wallet alone can order two devices.

## Fix

The devices choose the unsigned transfer by single-decree Paxos, and sign only that ([protocol](../../docs/reference/protocol.md#proposals)). The
vote rule, the apply rule, certificates and checkpoints are unchanged.

- The owner signs each ballot, and a validator's answer repeats those signatures. So a liar can only hide a proposal, and two quorums
  still share an honest validator.
- A ballot has a random nonce, so a device stores only its own transfer, and a copy of its store cannot reuse a ballot.
- A lost store's proposal could be completed after a restore, beside the user's repeat of that payment. So a device's restore completes it first.
- A validator of 0.3.0 closes a connection on an unknown request, which would drop a gateway's other payments. So the driver probes each connection first.

Rejected: signing without an agreement when validators seem too old. That answer is unsigned, so a gateway could turn the fix off.

## Tests

| test | result |
| --- | --- |
| `crates/model/tests/devices.rs` | Holds at n = 4 and 3 ballots with a liar (18,615 states) or a validator that loses its proposals (717,877), and at n = 7 and 2 ballots with both (286,772). Both at n = 4 give two signed transfers. |
| `simultaneous_devices_both_pay` | It was the expected failure. |
| `wallet/tests/machine/agreement.rs`, and `proposals.rs` of the ledger and the driver | Interleavings, liars, restores, backups, durability, bounds and old validators |
| `simultaneous_devices_make_each_payment_once` | Real processes, in the CLI and both SDKs |
| `sdk/python/tests/simultaneous_devices.py` | The scenario below, with up to 50 kills of a wallet and 10 of a validator. With the 0.3.0 CLI it freezes in the first round. |
| Simulator | Seeds 0 to 1,499 pass. In the last 1,000, devices made 4,074 payments, and proposed the other's transfer 196 times. |

A script ran four validators, one of which refused every vote, and two devices that were each 50 ms of round trip from opposite halves.
With 0.3.0, the account froze in the first round in the CLI, Python and TypeScript. With the fix, each made all 400 payments of 200
rounds once, with 45 to 59 kills of a wallet and 10 of a validator. A first attempt with a validator that voted at random showed nothing
on 0.3.0 in over 70 rounds, probably because its extra votes resolved each split.

## Cost

- A device's transfer takes two more round trips, each with a sync at the validators and a signature of the account's key. The first
  phase does not ride on the state query, whose encodings 0.3.0 fixes. In that script, a lone Python device took a median of 0.30 s
  instead of 0.16 s (20 payments, a dev build against a release build). Other wallets send nothing more.
- A payment cannot expire or be cancelled once it is proposed, which is one round trip before it is signed.
- Validators and gateways must be upgraded before devices. With one of four validators on 0.3.0, devices paid. With two, a restore failed
  and named the cause. With both gateways on 0.3.0, the CLI paid over the direct route, in a median of 16 s on an overloaded machine.
- The log, the snapshot and the wallet's store each have a new entry.

## Review

A model that tested the fix on real processes found five faults. Two have [their own entry](devices-block-each-other.md). Each test below fails without its fix.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| Upgraded devices froze the account | A transfer that 0.3.0 had signed was sent without an agreement. | While a quorum shows no lock, it becomes the device's proposal. | `pending_transfer_of_0_3_is_sent_only_if_it_is_chosen` |
| An accepted proposal of 4,096 outputs blocked the devices behind one gateway | Its download exhausted the client's budget, the gateway shed the second phase, and the retry downloaded it again. | A shed second phase is repeated in its ballot. | `shed_second_phase_is_repeated_without_a_first_phase` |
| With that fix alone, the reopened proposer still timed out in 2 of 4 runs | The SDKs fetched a large reply twice, and the gateway shed the second request. | The last gateway of an operation gets the full size limit at once. | Python's `test_large_reply_of_the_only_gateway_is_fetched_once` |
| A payroll of 2,000 rows with `--direct` never finished at 256 kbit/s | A proposal's timeout ignored its upload time. | It is extended like that of a vote request. | `upload_time_extends_the_timeout_of_a_proposal` |

On real processes, both upgraded devices now pay, the large proposal completes in 5 of 5 runs, and the payroll takes 37 s.
Simulator seeds 0 to 999 pass. The review also found that two tests no longer covered a signed transfer that loses its slot. They now run
with a signed and a proposed one.

The cost: a transfer of 0.3.0 without a lock now needs upgraded validators and a new signature.
A large proposal on the direct route takes up to 60 s longer to fail.

## Not fixed

- A lost disk counted as one of the f faults for the slots that were open, which [was fixed later](lost-disks-let-devices-sign-twice.md).
- A device of 0.3.0 signs without an agreement.
- A transfer that 0.3.0 sent is not in any ballot, so devices that hear none of its locks can choose another.

## Seed 1982

In that seed, three of four validators lose their disks one after another while a chosen transfer is still unsigned, so the devices sign two. That is the known limit beyond f,
which the checks of signatures and of convergence already allow. The check of gateway replies did not, and took the true `equivocation` for a false accusation.
It now accepts that reply for a slot that has two signed transfers, and only after such a disagreement.

A model that reviewed that exemption found it wider than needed: the accused slot could be another account's, and the evidence the submitted transfer itself or a forgery.
The reply must now have a different, validly signed transfer for the slot that this operation submitted.

[Explicit messages](../explicit-messages.md) replace the special request values of this entry.
