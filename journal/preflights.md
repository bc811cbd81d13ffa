# Preflights

## Problem

A default wallet made 6 or 7 requests per payment: one or two state queries, a read of the recipient, two proposals, the transfer, and a read for its delivery.
Every validator signed each but the transfer singly, and a gateway admits 2,000 such requests per second. So `workloads/wallets.toml` sustained about 750 of 67,300 payments/s.
A state query of the Rust wallet also opened a TLS connection to every validator.

## Design

Validators can share a Merkle path only if they sign the same leaves, so a leaf is a list of [predicates](../docs/reference/protocol.md#preflights) and not a state.
Only the first row below was built and measured. The others are arguments.

| question | chosen | rejected |
| --- | --- | --- |
| Proof format | Each distinct refused set, view and fee once: under 2,250 bytes for 27 of 40 validators and 500 leaves, or 3 kB in JSON | One JSON object per validator, as for signed reads |
| Who corrects a wrong balance | The gateway, in its next batch. The wallet only checks that the proven predicate is useful. | The wallet: a payment from a new credit, and each balance read, would take another of its round trips. |
| Absence of a recipient | A signed refusal of its existence | A predicate, which would need a correction for each new recipient |
| Leaf | One per preflight, which covers the index of its first predicate | One per predicate: twice the hashes, and a cover in place of a path |
| The account's signature | Of the slot, without an expiry | An `AccountQuery`, with its repeats for a wrong clock |
| A displayed balance | Exact, or else the signed read as before, which [reports](wallet-traffic-cost.md) have replaced | A range, within which a gateway could show a false balance |
| A client with many wallets | Proofs of one batch share one message and one verification | 27 signature checks per proof |

## Gain

The `wallets` workload, reduced to what unbatched proposals carry: 4 validators of which one is down, 2 gateways, 4 million accounts, and 10 cores for everything. For 6 s it offers
1,500 wallet payments, 20,000 wallet reads, 1,000 raw payments and 50 real wallets' payments per second. Builds without LTO alternated on a very busy machine, and these are all runs.
The new build also has other changes, and still had preflights in the window of reads.

| | before | after |
| --- | --- | --- |
| Wallet payments completed, of 9,154 | 39, 37, 9 | all |
| Reads completed, of 120,251 | 0, 0, 17 | all |
| p99 of wallet payments, ms | over 10,900 | 192, 325, 2,388 |
| p99 of the real wallets' payments, ms | 476, 574, 1,670 | 202, 302, 1,866 |
| p99 of raw payments, ms | 62, 64, 140 | 48, 77, 576 |

A default payment then still took four round trips, and its two proposals limited the rate.

## Cost to a validator

`experiments/validator-replay` with and without `--preflights`: one validator of 40 on 4 cores, 2 million accounts, 200,000 payments/s for 6 s, no stolen time, and a
build without LTO. Each payment has two preflights, and the validator gets every batch. Other cores and the disk were very busy. These are all runs, which alternated.

| | CPU time, s | p99 of a vote, ms | p99 of a preflight, ms |
| --- | --- | --- | --- |
| Without | 11.28, 11.45, 10.95 | 14, 71, 20 | |
| With | 12.98, 13.30, 12.78 | 13, 22, 33 | 11, 20, 34 |

That is 16% more, or 0.8 µs per preflight, and **misses the target of a tenth**. It is not profiled. Candidates are the allocation per decoded preflight, and a request and a
wake-up that could be shared with the vote batch.

## What failed

- **A quorum of acceptances hid a single lock.** It proves that no transfer is final, but the wallet used to complete a transfer that only one validator had locked. Two tests caught that. Reporting
  every such hint would let one liar force a state query for each payment. So each validator may cause one per second, after a burst of 16.
- **Late answers made a balance inexact.** With f fast liars, the retries used up both corrections, and the second was a lower bound. It now is one only after more than f refusals.
- **With every gateway down,** a command waited for its preflight's timeout before it asked the validators. The preflight of a slot now fails as soon as each connection has.
- **Sharing the window of reads** let a shed read pause preflights. They have a class of their own.
