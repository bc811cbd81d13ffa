# What the traffic beside payments costs a validator

## Problem

`cluster-mixed` ran on separate machines with 27 of 40 validators of 4 cores, and 40 million accounts. Payments alone had a p50 of 33 ms, and the
mix over 100. The median validator went from 1.32 to 1.81 cores, and its relay from 0.03 to 0.07. On a slow host the state thread was always
runnable, and the main thread and the relay together were scheduled 2,700 times per second.

## What the metrics showed

- **Relays fetched 90 records/s. We guessed that they raced the gateways, which was mostly wrong.** The `abandoned` source certifies 100 single transfers
  per second and delivers each to 10 validators, so about 80 were really missing. The waste was 8 to 29 duplicates per second.
- **Those 80 of 700 records are close to one in eight,** the threshold of the relay's lagging mode, in which it lists every 10 ms and has no grace
  period. A test reproduces the effect. No metric shows how often the cluster's relays entered that mode.
- **A relay sent 1.4 MB/s.** By calculation, 1.1 of that is 138 proofs/s to 27 validators.
- **Validators rejected up to 2,000 requests/s.** The rate follows each host's queueing time for votes: none below 2 ms, 2,000 at 70 ms. By calculation,
  a backlogged state thread gives unlisted clients about 2,700 of their 5,200 votes/s, and their budget fills in 0.3 s. So these appear to be
  the equivocators' requests, shed as intended. The counter does not name the class.

## Changes

Each local figure compares the binaries before and after the first three changes, on a workload that exercises mainly one of them. Both clusters ran at the same
time, three times: 4 validators, 3 gateways, 4 million accounts, real signatures, TLS and syncs. The 32 cores had a load average of 120 to 230, which itself
coalesces wake-ups. Latency was not compared.

| change | workload | measure, per validator | before | after |
| --- | --- | --- | --- | --- |
| The main thread polls every 4 ms while unlisted clients send batches of one | 5,000 equivocations/s, 1,000 payments/s | main thread, times scheduled per second | 419, 690, 648 | 345, 403, 391 |
| | | main thread, cores | 0.046, 0.063, 0.060 | 0.045, 0.050, 0.049 |
| | | state thread, cores | 0.127, 0.154, 0.152 | 0.134, 0.148, 0.151 |
| `ReadUnsigned` | 52,000 reads/s, 1,000 payments/s | state thread, cores | 0.091, 0.092, 0.099 | 0.083, 0.080, 0.090 |
| Recent locks are stored by vote, not in one slab | 60,000 payments/s | state thread, cores | 0.104, 0.124, 0.045 | 0.100, 0.116, 0.046 |
| The interval of slot queries grows to 1 s | test in virtual time: 1,000 equivocations/s for 4 s | queries to each peer | 8 | at most 6 |
| Batches of one do not count as lag | test in virtual time: 240 withheld certificates, 30 delayed batches | batches fetched needlessly | 28 | 0 |

The third run of payments was starved of CPU. In the slow host's profile, the slab's two functions took 0.06 cores, a tenth of the state thread.

## Not built

- **Listing peers less often.** It is 20 requests/s beside the gateways' 1,800, and doubling the interval would use up the margin of the test that requires a missed certificate within 300 ms.
- **Shorter read replies.** We assumed 24 bytes per account, but the fields are varints already.
- **Address prefixes in reads,** which would save most of 8 MB/s. A read has no batch id that exposes a wrong match, so it needs a keyed checksum, and a second round trip for collisions.
- **Looking up read addresses on the connection thread.** It moves an estimated 0.04 cores and saves none, on a host whose cores are all busy.
- **A cheaper snapshot scan.** It takes 0.03 cores for 2.6 GB in 17 s, which is about one core's memory bandwidth. Only snapshots of the changed accounts would help.
- **Building covers lazily.** They take 0.01 cores.
- **Fewer signatures for direct votes.** Each vote signs its own batch id, so sharing one needs another certificate format. They take about 0.03 cores.

[reads-on-workers.md](reads-on-workers.md), [certificate-lookups.md](certificate-lookups.md) and [direct-vote-signatures.md](direct-vote-signatures.md) revise this list.
