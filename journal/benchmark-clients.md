# The benchmark sends a wallet's requests

## Problem

The generator submitted signed transfers and nothing else. A wallet with default options sends six requests for a payment, or
seven after an opening, and every validator signs its answer to all but the submission singly. One or two of them also open a TLS
connection to each validator. So no published rate described the product's own clients.

## Options

| question | option | result |
| --- | --- | --- |
| What sends the bulk of the load? | A real wallet for each payment | Kept for `"sdk"` only. It encodes a store and verifies each certificate's quorum of signatures alone, where the generator verifies a batch's votes once. |
| | A script of the wallet's actions | Chosen for `"wallet"`: `generator/wallets/emulation.rs`. The wallet's own code performs each action and verifies the replies. The submission takes the generator's bulk path, and [now](wallet-traffic-cost.md) each first preflight too. |
| What runs the real wallet? | `Wallet::start` | Rejected. It hides the signed transfer until the receipt, but the audit needs every transfer that has left, also in a run without a quorum. |
| | The harness polls `WalletMachine` | Chosen. It sees each action, counts it, and hands an open transfer to the generator at the end of the drain. |
| How does a wallet become open? | A state query before the arrival | Rejected. It adds a request that no payment causes, and is outdated if the sender pays meanwhile. |
| | The same at the arrival, subtracted from the latency | Rejected: it would absorb a stall of the network. |
| | The generator's state initializes the machine | Chosen. That is unsafe in a real wallet, so it needs the Cargo feature `benchmark`. It also lets all clients share senders, and runs follow each other on one network. |
| What bounds the connections? | Nothing | At 66,000 payments/s and 10 validators, state queries would open a million connections per second. |
| | A semaphore for each source | Chosen. The wait counts as latency, and the report warns of it. |

## A failure

The first version ended each task with `timeout_at`, which polls its future before its timer. At the end of the drain each expiring
task passed its permit to a waiting one, which sent a request and expired in turn. An overloaded run of `wallets` thus started 122,583 state
queries after its drain, took 225 s, and failed its audit with 51 open transfers. With the deadline checked first, the same run took 45 s and passed.

## Evidence

`wallets` with 10 validators, of which 3 are down, and 4 million accounts, in the development profile on 4 cores of a busy machine.
At `--rate-scale 0.002`, 2,616 `"wallet"` payments sent 3,887 state queries and 2,616 of each of the five other requests: 6.49 per payment.
12 `"sdk"` payments sent 6.5 each. Latencies and rates of that machine say nothing about the product.

## First figures

[The figures](figures-0.4.md#real-wallets-on-one-machine) has the runs: about 750 payments/s through two gateways, against all 67,300 with raw clients. More offered load lowers
that: 731, 738 and 741 payments/s at scale 0.03, and 610, 609 and 610 at 0.045, where the reads take more of the same budget.

The estimate had been 1,000 to 4,000 for two gateways, but it was for wallets without the agreement. The machine was half idle, so CPU time is not the limit. The probable
one is a gateway's admission of about 2,100 singly signed requests per second: two gateways admit 4,200, and a payment with its share of the reads needs about 5. That is not traced.
