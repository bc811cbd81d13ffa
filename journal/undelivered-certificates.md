# Certificates that a failed gateway has not delivered

[The gateway now reports the gap](#the-gateway-reports-the-gap), which replaced the timer and the rate limit below.

## Problem

When one gateway of six was killed under load, some payments took 5.3 s. The limit is 1 s. [Batchers](batchers.md#faults) guessed the cause.

## Cause

This sequence comes from the code. The evidence is the measured delay of 5.5 s, and that uploading only the predecessor removes it. No single payment was logged.

1. A gateway replies with a certificate at once, and sends it to the validators with its next batch. A kill in between leaves a quorum of locks.
2. Validators refuse the sender's next transfer for a sequence gap. The next gateway retries it and answers `pending`, and the router resubmits it.
3. A relay completes the slot after about 5 s. All of that sender's payments wait meanwhile.

Wallets waited too. A wallet delivers its last certificate after 1 s of idleness, or after a failed request, but runs one action at a time. So a transfer that it submits
within that second blocks the delivery. The benchmark understates this as 1.5 s: each of its payments has a new wallet, and the previous one still delivers after 1 s.
By the code, a real wallet waited for the relay.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| The gateway delivers before it replies | A separate write to each validator for each batch, or a later reply. A host's failure still loses the socket buffers. |
| A gateway completes a predecessor that a quorum has locked | Anyone can send a gap, and would cause slot queries. |
| The client uploads the predecessor of any late transfer | In a stall of the validators, delay creates work. |
| The client uploads all recent certificates of a failed gateway | 3,300 uploads for 100 ms of one gateway's share of the peak, nearly all needless, while a sixth of the capacity is missing. |
| Both conditions | Chosen. The router keeps each gateway's last 100 ms of records. After that gateway's failure, it uploads a certificate once, if the sender's next transfer is open for 100 ms. |

Neither delay alone nor a disconnection alone causes an upload. Without a failure, the router keeps one reference for each `Final` message. [That costs](#cpu-time-without-faults) at most a few percent.

## Results

7 validators, 6 gateways, 4,000 payments/s for 13 s (51,800 payments), and a gateway killed each second for 1 s, 12 times. All processes shared 10 cores of a busy machine, and the data was
in memory, so no sync was real. Few senders make it likely that an affected one pays again. Each value is one run, and every audit passed. The builds alternated only in part.

| client | senders | slowest payment before, ms | after | payments over 1 s before | after |
| --- | --: | --- | --- | --- | --- |
| `raw` | 6,000 | 5,501, 5,509, 5,554 | 336, 186, 187 | 131, 225, 207 | 0, 0, 0 |
| `sdk`, `reopen_ratio = 0` | 1,000 | 1,272, 745 | 719, 237, 257 | 26, 0 | 0, 0, 0 |
| `wallet`, `reopen_ratio = 0` | 1,000 | 1,139 | 340 | 7 | 0 |
| `sdk`, half reopened | 1,000 | 1,459, 1,428 | 74, **1,476** | 33, 25 | 0, **2** |
| `wallet`, half reopened | 1,000 | 1,436 | **1,556** | 2 | **21** |

The first attempt, with three kills and 20,000 senders, showed no delay with any client.

## The rate limit

The first version had no limit. Near saturation every transfer is late, so each failure caused needless uploads, which made more transfers late. That explanation is from the code:
uploads were not counted. A router now starts one upload per 10 ms. The checks queue, oldest first, and one whose transfer is final by then costs nothing.

7 validators, 6 gateways, 200,000 uniform senders, 150,000 payments/s for 10 s, and a gateway killed or paused each second for 0.8 s. All processes shared 10 cores of a busy machine, with data in
memory. The values are thousands of transfers per second, and the runs of one row were consecutive. Every audit passed.

| fault | no uploads | no limit | with the limit |
| --- | --- | --- | --- |
| kill, first run | 49 | | |
| kill | 150, 150 | 111, 127 | |
| pause | 149, 150 | 91, 111 | |
| pause, with varying interference | 28 | | 148, 95 |
| kill, likewise | 134 | | 28, 138 |
| kill | 142 | 80 | 86 |
| pause | 132 | 70 | 109 |
| kill | 142 | | 143, 150 |
| pause | 145 | | 150 |

The loss without a limit is clear. With the limit, the last two rows show none, and the two before them show one: a validator took 5.1 and 5.6 µs per transfer there, and 7.5 and 9.6 without the limit.
**So these runs do not prove that it removes the loss.**
Other load on the machine changed the results fivefold, and the build with the limit was compiled separately.

With the limit, the slowest `raw` payment at 4,000/s took 184 and 421 ms, and 3,023 ms in a run whose median was 344 ms for lack of CPU time.

With 9 gateways, and two batchers and an ingress that fail every 3 s, the slowest `raw` payment took 5.2 to 5.8 s without uploads, 0.6 to 3.7 s without the limit, and 0.6 and 0.9 s with it.

## CPU time without faults

4 validators, 9 gateways, a million accounts and 60,000 payments/s for 8 s, on the same 10 cores. Three alternating runs each, before the rate limit, in µs per payment of that process.
Batchers and validators do not use the router, and show the noise.

| process | without the records | with them |
| --- | --- | --- |
| generator | 16.6, 18.0, 19.1 | 17.6, 17.1, 19.3 |
| ingress, mean of three | 49.2, 54.3, 58.4 | 52.4, 51.0, 54.1 |
| batcher, mean of six | 45.7, 50.6, 53.4 | 48.0, 46.9, 50.5 |
| validator | 7.9, 9.5, 9.5 | 8.4, 7.9, 9.6 |

Relative to a batcher, an ingress took 1.07 to 1.09 in both builds.

## What remains

- **Reopened wallets in the benchmark.** Their first request is a preflight, which is refused, so they submit nothing. Their new store lacks the last certificate, and they wait for
  the previous wallet's delivery. A real store has that certificate, and delivers it after the first failure. This is from the code, and was not measured.
- Python and TypeScript do not use the router. Neither does a sender that changes its client between two transfers.
- A recipient that spends the undelivered credit still needs the certificate, or a relay.
- The router keeps one certificate for each sender. If two of its gateways fail together, an older one can replace the newer. This is from the code.

## On an idle machine

The overloaded workloads above ran again, with the limit on uploads, three times alternately: 7 validators, 6 gateways, 150,000 payments/s and one fault per second, on 10 cores. Every audit passed, and each run carried about 149,500/s.
These cores were then not saturated, so this does not show the behavior at saturation.

| fault | build | p99, ms | p99.99, ms | unfinished |
| --- | --- | --- | --- | --- |
| kill | before | 47, 43, 39 | 5,542, 5,403, 5,530 | 4, 0, 1 |
| | after | 48, 45, 44 | 2,017, 1,187, 2,765 | 0, 0, 0 |
| pause | before | 442, 418, 421 | 617, 607, 578 | 0, 0, 0 |
| | after | 441, 459, 437 | 772, 664, 632 | 0, 0, 0 |

## The gateway reports the gap

The rule above guessed from delay, and only the Rust client had it. Every wallet already delivered its last certificate after a failure, but a gateway retried a gap for 2 s,
and Python and TypeScript then tried each other gateway. Now a gateway answers `pending` once a gap has lasted 100 ms. The wallet core delivers its last certificate, and resubmits
after a preflight, on the same route. The router uploads a kept certificate at that reply, or at a refused preflight of the next slot. Nothing changes without a gap.

| option | verdict |
| --- | --- |
| The gateway writes the certificate before its reply | A second write to each validator for each batch, and a host's failure still loses it. Not built. |
| Relays complete the locks of a silent gateway at once | It would also serve payees. A stall looks the same, and a relay's later rounds are 1.5 s apart. Not built. |
| The wallet uploads after 100 ms without a result | Delay creates work, and a distant wallet would always upload. Not built. |
| **Report the gap early** | Chosen. A payee cannot close it, and [waits for the relay](bugs/final-credit-gives-insufficient-funds.md). |

All runs had 8 cores of a machine with a load average of 60 to 130, and alternated with the build before the change. The later builds also have other changes.

**Real SDKs.** 12 wallets paid in a closed loop for 16 s, beside 10,000 payments/s of `bench`. There were 4 validators, 3 gateways, 100,000 accounts and 12 kills.
Each run has only 1,000 to 3,700 payments, too few for a 99.99th percentile.

| SDK | slowest before, ms | after | over 1 s before | after |
| --- | --- | --- | --- | --- |
| Python | 3,503, 334, 3,514 | 598, 563, 464 | 5, 0, 4 | 0, 0, 0 |
| TypeScript | 326, 3,505, 3,398 | 465, 389, 400 | 0, 5, 6 | 0, 0, 0 |

Without the other load, neither build had a slow payment: an idle gateway delivers at once. With a proxy that withheld one delivery, and one further gateway, Python's next payment took 2,123 ms before and 190 ms after.
That of a reopened wallet or a numbered device took 81 to 136 ms in both builds, because its preflight meets the gap.

**Rust.** `bench` with 6 gateways, of which one is killed each second for 12 s. Every audit passed.

| client | before: p99.99, ms | with the early report | with the upload at a refused preflight too |
| --- | --- | --- | --- |
| `sdk`, half reopened; 4,000/s, 7 validators, 20,000 accounts | 1,425, 88, 65, 1,181 | 1,392, 1,389, 1,413 | 125; with a development build 94, 966, 128 |
| `raw`; 50,000/s, 4 validators, 100,000 accounts | 218, 271 | | 194, 180 |

The benchmark's reopened stores lack their last certificate, so only the router can close their gap. The run with 966 ms had a p99 of 533 ms, probably for lack of CPU time.
The runs at 150,000 payments/s were not repeated.
