# Certificates that a failed gateway has not delivered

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

Neither delay alone nor a disconnection alone causes an upload. Without a failure, the router keeps one reference for each `Final` message. That cost was not measured.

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

## What remains

- **Reopened wallets in the benchmark.** Their first request is a preflight, which is refused, so they submit nothing. Their new store lacks the last certificate, and they wait for
  the previous wallet's delivery. A real store has that certificate, and delivers it after the first failure. This is from the code, and was not measured.
- Python and TypeScript do not use the router. Neither does a sender that changes its client between two transfers.
- A recipient that spends the undelivered credit still needs the certificate, or a relay.
