# Which design family

## Problem

40 validators, 13 of them Byzantine, must settle 200,000 signed transfers/s with a durable decision
before each signature, and without talking to each other.

## Options

The figures are those of each system's authors, from abstracts and repositories. Only FastPay's CPU
cost was measured for this project.

| system | mechanism | published rate | why not as it is |
| --- | --- | --- | --- |
| [FastPay](https://github.com/novifinancial/fastpay) | the client collects 2f + 1 votes for (account, sequence) | 80,000/s at one of 20 validators | about 1,000 µs and 3,291 bytes per transfer at n = 40; nothing is written to disk; balances can go negative; no catch-up |
| FastSet | FastPay for any commuting claims, with a proxy that collects votes | over 100,000/s | one certificate per transaction, so the same signature cost |
| Astro | one reliable broadcast per payment | 20,000/s on 4 shards | validators exchange messages |
| Sui Lutris | certificates for owned objects, consensus for the rest | 5,000 certificates/s | needs consensus to release locks; Sui has since removed this path |
| Mysticeti-C, Autobahn | DAG consensus | 230,000 to 400,000/s at 0.3 to 1 s | an agreed order, and over ten times the latency target |
| Chop Chop, Carbon | brokers aggregate client signatures | 1 million/s and more, at 3.6 to 10 s | clients interact with the broker for each batch, which takes seconds |
| TigerBeetle | Viewstamped Replication with large batches | 1 million/s by design | crash faults only, and no signatures |

## Decision

FastPay's rules for each account, because an account with one owner needs no consensus. From the
others: an untrusted gateway (FastSet), one signature over many transactions (Mysticeti's blocks), and
one thread that owns the state and works on batches (TigerBeetle).

Four things differ from FastPay, because the promises require it. Locks are durable before a vote
leaves. A certificate that arrives before its funding is deferred instead of driving a balance
negative. Relays replay archives, so an idle account converges too. A validator that has lost its disk
fences its forgotten votes ([recovery-model.md](recovery-model.md)).

## What it costs

A sender who signs two transfers for one slot can lock the account for good. Every remedy that we
found (Cuttlefish, Stingray, Sui's epochs) uses consensus. The wallet makes the mistake impossible
instead.
