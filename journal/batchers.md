# Batchers

## Problem

Each batch costs every validator two messages, a signature and a certificate's verification. With 24 gateways against 2, a validator's CPU time stayed level only
because the default delay grew to 20 ms, and the p99 rose from 16 to 73 ms. The goal for 48 gateways against 6: at most 1.15 times a validator's CPU time, at most 10 ms
more at the p99, and no payment delayed by over 1 s by a killed or lying batcher.

## Decisions

Only the chosen options were built. The others were rejected by argument.

| question | options | choice |
| --- | --- | --- |
| Who is a batcher? | A field in the network file breaks programs of 0.4.0, which reject unknown keys. An election is an agreement. | A key of the gateway's configuration, by default the first 6 of over 8. |
| How does an ingress forward? | A protocol of its own, or the client's router. | The router, which has the hashing, failover and verification. It gained one setting, `sent_tag_mask`. |
| An unsigned refusal | Passing it on lets a batcher censor an account. Asking a second batcher fails if two collude. | The ingress asks the validators itself, at most every 100 ms. `overloaded` and timeouts take the same path. |
| An unsigned read, or `Spendable` | Passing it on lets a batcher forge the balance that an operator's own gateway shows. | A preflight through the batcher proves it. |
| Limits for each client | Exempting listed gateways needs a second admission at the ingress. | 24 bits of the tag name the client, and the batcher's admission applies unchanged. |
| The timeout | The router extends its own for slow links, which a liar could exploit. | The forwarder has a fixed one of 600 ms. |

## Results

7 validators and a million accounts. All processes shared 10 cores with IFMA, and the data was in memory, so no sync was real. Other work ran on the machine's
other cores. Each value is one run of 5 to 8 s of a variant of `workloads/many-gateways.toml`, and 6 and 48 gateways alternated. Every audit passed.

| traffic | gateways, batchers | validator, µs per transfer | p99, ms | all gateways, µs |
| --- | --- | --- | --- | --- |
| 10,000 payments/s (`payroll` with one output, which has no `Spendable` samples) | 6 | 21.3, 20.9, 20.5 | 14, 14, 14 | 104 to 112 |
| | 48, 6 | 22.3, 22.3, 21.8 | 20, 21, 19 | 412 to 427 |
| The same, of which 500/s ask for `Spendable` (`payment`) | 6 | 20.7, 20.7, 20.9 | 14, 14, 15 | 103 to 105 |
| | 48, 6 | **24.5, 25.4, 26.5** | 21, 24, **104** | 438 to 467 |
| | 48, 48, as before | 39.1 | 48 | 394 |
| 4,000 wallet payments/s, with preflights | 6 | 60.8, 59.2, 61.6 | 25, 25, 25 | 321 to 334 |
| | 48, 6 | 61.2, 60.6, 59.9 | **305, 44, 42** | 1,140 to 1,165 |
| 6,000 payments/s and 4,000 unsigned reads/s | 6 | 34.2 | 14; reads 14 | 197 |
| | 48, 6 | **40.4** | 24; reads **41** | 753 |
| 6,000 payments/s beside 10,000 overdrafts/s and 10,000 forgeries/s | 48, 6 | 43.2 | 102, none shed | 983 |
| | 48, 48 | 58.2 | 137, none shed | 720 |

- **Proofs of unsigned replies cost more than expected.** 500 `Spendable` replies per second raise the validators' ratio from 1.05 to 1.2, because each tick then also has a batch of preflights.
  Where wallets send preflights anyway, the ratio is 1.0. A read takes two rounds, since the first only corrects its guess.
- **An ingress is dear at a low rate.** Here each operation travels in a frame of its own, and each ingress verifies the votes of nearly every batch. 48 gateways took 4 to 5 of the 10 cores,
  and the runs with a p99 of 104 and 305 ms had the least idle time. A wallet's payment crosses the extra hop twice. How much of its 17 ms is contention for cores is not known.

## 40 validators on one machine

`24fda55` on 32 otherwise idle cores without IFMA, with real syncs, a million accounts and 20,000 payments/s. The variants alternated, for 8 s each. Every audit passed, and the machine was 20 to 24% idle in all runs.

| traffic | gateways | validator, µs per transfer | p50, ms | p99, ms | all gateways, µs |
| --- | --- | --- | --- | --- | --- |
| `payroll` with one output | 6 | 25.7, 25.9, 25.0 | 30, 28, 24 | 65, 64, 78 | 129 to 131 |
| | 48 | 18.6, 18.4, 18.8 | 150, 142, 127 | **288, 261, 239** | 433 to 440 |
| `payment` | 6 | 26.0, 26.0, 25.9 | 29, 29, 27 | 60, 67, 58 | 130 to 132 |
| | 48 | 18.0, 18.3, 17.9 | 159, 158, 152 | **292, 283, 284** | 445 to 455 |

The 48 gateways take 9 cores instead of 2.6, and the validators 15 instead of 21. The probable cause of both the latency and the validators' lower cost is that the processes compete for cores, so that batches grow. That was not traced.

## Faults

6,000 payments/s, 48 gateways, one run each, with a fault of 3 s. Clients used all gateways, batchers included.

| fault | p99, ms | slowest payment |
| --- | --- | --- |
| One batcher paused | 44 | 548 |
| One killed | 20 | **1,870** |
| All six killed | 714 | 756 |
| All six paused | 721 | **2,478** |

The slow payments belong to a batcher's *own* clients. A gateway may die between its reply and the delivery, and a raw client's next payment then waits for a relay. With 12 gateways,
3,000 payments/s from 6,000 senders and three batchers killed in turn, the slowest payment took 700, 699 and 54 ms if clients used only ingresses, which deliver the previous certificate.
It took 4.9, 5.2 and 5.3 s if they used all gateways.

With a mock as the only batcher, a payment took 36 to 54 ms after a false refusal, `pending` or `overloaded`, and 644 and 660 ms after a false `invalid` or silence (development build, one payment each).
With a batcher of release 0.4.0, all payments and reads completed, with a p99 of up to 683 ms in a second.

## Next

- Measure with 40 validators on separate machines, and under overload, where every ingress falls back and the cost returns to that of 48 batchers.
- The client's router has since been changed to [keep recent certificates](undelivered-certificates.md), which protects a batcher's own clients too. The runs above were not repeated.
- A batcher that refuses falsely stays in use, and costs each ingress ten batches per second.

## On separate machines

**Question.** With 40 validators and 48 gateways on one machine, the p99 is far above that with 6. Is that the forwarding, or the shared cores?

**Both.** Eight gateways on each of six 8-core hosts, with one batcher on each, [ran against six gateways](../docs/performance.md#growth). A validator's CPU time stayed level. The median p50 rose from 49 to 97 ms, and the p99 from 236 to 287,
where one machine had shown five times the p99. The hosts withheld up to 4.2 of a gateway host's cores, and a forwarded payment crosses two such hosts instead of one. Dedicated gateway hosts were not tried.
