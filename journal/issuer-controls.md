# Issuer controls

## Problem

An issuer must be able to freeze, seize and burn, and to return the money of a lost key or a locked account. Without consensus there is no instant at which a freeze starts,
and no second spender may exist for a slot. So an order only makes validators refuse votes, a quorum of signed states says what can still settle, and the treasury pays in the seized account's place.

## Options

| question | chosen | rejected, and why |
| --- | --- | --- |
| What the keys sign | A list of up to 4,096 addresses with one order | Each order: 10,000 addresses need 20,000 verifications at each validator with two keys, against 6. |
| What a validator signs | One acknowledgment for a list | One for each address: 270,000 signatures for the issuer to verify. A proof needs one address, and asks for that alone. |
| The locked transfer in an acknowledgment | Only its id and total. `status` fetches the transfer. | Attaching it does not stop a liar, which can claim an abstention, and 4,096 transfers of 430 KB exceed a frame. |
| The test in a vote | A filter of 2^20 bits on the address in the sender's row, and then a hash table. Without a configuration, one branch. | A bitmap by account index must follow each opening, snapshot load and installation, because an order needs no account. |
| The baseline | Inside the configuration, up to 4 MiB | A hash with pages needs a staging area in the log, snapshots and reports to stay atomic. |
| Spreading | Relays offer ids to each peer after a new entry or connection. The recovery task, which they poll anyway, announces new entries. | Polling the peers sends validators of 0.4.0 a request on which they disconnect, and an idle relay is at its limit of 30 requests per second. |
| The order of a listing | Durable local positions | By address, a new configuration in the middle of a report would hide behind the cursor. |
| The record of reissues | The treasury's certificates, by memo | A file can disagree with the wallet after a kill or a restore. Idempotency keys alone are lost by a restore, which would then pay again without notice. |
| A thief's orders | The new baseline takes the issuer's own proposal files | Filtering the validators' orders cannot work: a thief's unfreeze has replaced the genuine freeze there. |
| Enabling | The operators' approval of the first configuration | A setting: the approval already needs q operators, and can wait for the upgrade. |
| The refusal | A new reason, which only a frozen sender's requests get | "Conflict", which 0.4.0 decodes: each refusal would store a proof attempt and start a lookup, and no wallet could name the cause. |

## Model

`crates/model/src/freeze.rs` has one account, three honest validators and a liar. With all rules, seven searches of 49,000 to 371,000 states find no violation: a freeze, an earlier unfreeze that arrives late, a permit,
an unfreeze after a seizure, a new configuration, three transfers for one slot, and two disk losses. Each of 16 rules has a counterexample within 30,000 states.

It has no credits, no expiry requests and no overlapping recoveries. The simulator has all three.

## Simulator

A third of the seeds without a directed attack have an issuer. It hands each order to one validator at a time, and builds quorums from recent, old and forged acknowledgments. No other transfer may then have a quorum of votes,
and no signer may be active without the order. Seeds 0 to 2,499 passed at the first attempt, with 15,003 quorums, of which 5,356 showed a lock, and 1,008 new configurations.

## Measurements

`scripts/measure-freeze target/release/quorumpay 10000` freezes and unfreezes 10,000 of 200,000 senders, at 40 validators of which 13 are down. All processes share the cores, with TLS and `fdatasync`, in a
release build without LTO. A time is that of the whole command: reading the file, the draft, two signatures, and q acknowledgments of each address at one sequence.

| machine | payments/s | freeze | unfreeze | frozen accounts with a lock |
| --- | ---: | --- | --- | --- |
| 10 reserved cores, 7% idle | 10,000 | 1.30, 1.49, 1.33 s | 1.07, 0.65, 0.95 s | 31, 27, 33 |
| 22 cores with a load average of 148 from other programs | 2,000 | 4.63, 4.20, 4.56 s | 3.62, 4.32, 2.48 s | 23, 16, 10 |

Every payment completed after the unfreeze, and both audits passed.

For the cost of a vote, `retail` ran for 8 s at 50,000 payments/s, with 4 validators and 400,000 accounts on the 10 cores. One executable alternated between no issuer and 10,000 frozen addresses that do not pay:

| issuer | a validator's CPU time for each transfer, in µs |
| --- | --- |
| None | 8.64, 9.11, 8.79, 7.51 |
| 10,000 orders | 8.19, 8.65, 8.39, 7.86 |

The runs with orders are not slower, but runs of one kind differ by up to 20%, so this cannot resolve a cost of 2%. A vote adds one load from a 128 KiB filter, and for 1% of the senders a hash lookup.

## What failed

- `recover` paid twice in two ways, both shown on a devnet.
  - Two devices of the treasury that name different recipients at once each paid 10 for a stranded 10, because idempotency keys belong to one store, and another device's payment is a repeat only if its
    output is equal. A reservation, whose output depends only on the account and the earlier sum, now precedes the reissue. It costs one transfer, and a destroyed device needs `--allow-repeat`.
    Comparing only the memo would cost neither, but puts the issuer's memo format into every wallet's repeat check.
  - A new first treasury paid every earlier reissue again. A seizure in the baseline now needs `--earlier-reissues`, even if only the keys have changed. Listing the former treasuries in the configuration
    would spare that case, at the cost of a field that validators never use.
- An address file's first address was skipped as a header if a space had split it, or if it had fewer than 40 characters. A word that starts like an address is now an error there.
- The promise checker's final reads timed out. A transfer that only some validators have locked keeps a frozen account's slot open, so each validator that recovers withholds the account, as it does an
  equivocator's. The checker now allows that, and the guide says so.
- With key changes, seed 1836 left the last unfreezes at no validator. The simulated issuer had stopped 0.5 s after signing them, while validators still rejected its configuration for an approver's
  unknown key. It now resubmits until f + 1 have acknowledged them. The commands always resubmit until a quorum has.
