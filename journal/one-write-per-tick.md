# One write per tick

## Problem

Much of a validator's cost is per arrival: a packet, a wake-up of each thread on its way, a commit and a reply. A gateway's preflights and reads left at the tick,
its payments a millisecond later after their verification, and any class that had been idle at a time of its own.

This is one link in `cluster-wallets`, with a sixth of the traffic: one gateway with a delay of 5 ms, 27 of 40 validators and 4 million accounts on 16 busy cores. It is one run.

| to the validator | per second | kB/s | from the validator | per second | kB/s |
| --- | --: | --: | --- | --: | --: |
| Vote requests, with hints of 32 bytes. Those of 0.5.0 add about 1,100 kB/s | 80 | 4,986 | Votes | 80 | 9 |
| Preflights for a quorum: deliveries, and the half of the wallets that have just opened | 119 | 1,930 | Answers to preflights | 188 | 34 |
| Partial batches of preflights | 69 | 1,397 | | | |
| Reads for first guesses | 18 | 206 | States | 18 | 51 |
| Certificates | 77 | 160 | Acknowledgments | 77 | 4 |
| Lookups and statuses | under 1 | | | | |
| Data packets | 206 | | Data packets | 93 | |

The changes below were switched off. On separate machines, a link of 0.5.0 had 190 data packets per second for 8 MB/s, and 160 to 180 in return.

## Decisions

| change | why |
| --- | --- |
| Every request waits for the verification of its tick's payments, for at most 3 ms | Holding the batchers instead can starve one: under an overload, each class is verifying at nearly every poll. The limit keeps a long verification from causing hedges, and [at first had a gap](bugs/requests-wait-behind-forgeries.md). |
| After a batch of several transfers, other batches wait for the next tick | A lone payer's requests still leave at once. |
| A quorum's preflights skip the ticks that payments skip | They are the only other batches that the slowest validator gets. |
| Deferred certificates leave for each validator with its next write | A partial batch of preflights used to release them for all. |
| A connection's writer wakes after a poll's last frame, and takes 128 KiB | Another thread could start to write after the first. |
| The slowest validator's frames leave first, and votes precede reads | The copies of a tick take milliseconds to leave a host. Loopback cannot show the gain, so it is **not measured**. |
| Partial batches spare validators whose votes take 1.5 times the median | The rule for [lagging ones](lagging-validators.md) subtracts the latest round trip, which a slow host also lengthens. On separate machines, even the validator with the least input got 94% of the median's bytes. |
| The delay doubles while the quorum needs a validator that asks for hints and takes over twice the delay | A fixed 20 ms would use up the 25 ms that finality may add on fast hosts. Latency alone would also double it for a slow disk, which gains nothing. |

## Results

**One machine.** That traffic at a fifth of its rate, with one gateway, 5 of 7 validators and 4 million accounts, on 8 cores with IFMA and data in memory. The load average was over 100, and the runs
were not audited. The variants alternated in one build. The second of three rounds fell behind its load in every variant, so it is in parentheses. "Doubled" forces the longer delay.

| per link and second | before | one write | and doubled |
| --- | --- | --- | --- |
| Polls that send | 257, (157), 256 | 208, (146), 208 | 129, (116), 128 |
| Data packets to the validator, for 12 MB | 333, (319), 341 | 301, (249), 299 | 265, (264), 263 |
| Data packets from it | 160, (96), 166 | 161, (107), 160 | 121, (88), 121 |
| The validator's cores | 0.44, (0.40), 0.45 | 0.44, (0.33), 0.44 | 0.41, (0.35), 0.43 |
| p50 of the median second, ms | 46, (170), 47 | 51, (108), 50 | 53, (187), 58 |

So one write saves a fifth of the writes and a tenth of the packets, and **no CPU time that loopback shows.** Its p50 is 3 to 5 ms higher: that figure mixes reads and wallets' payments, whose
preflights now wait for a verification or a tick. With 27 validators on saturated cores, the packets did not change: 206 and 205. In virtual time, a tick has one write instead of two.

**Separate machines,** one run each, whose hosts' noise exceeds any difference in latency.

| comparison | result |
| --- | --- |
| Release 0.5.0 with `batch_delay_ms = 20` against 10 | The median validator took 1.48 cores against 1.61, and its kernel 0.93 against 1.03. The p99 was 195 ms against 529, but the worst host withheld half as much. |
| `1a09f90a` against 0.5.0, both overloaded, without IFMA | The slowest validator received 73% of the median's bytes against 82%. A link had about 105 data packets per second for 4.3 MB/s, and 70 in return. |

**Wrong guess:** that most packets were short ones. Behind a slow validator, 0.5.0 had already lengthened its interval, and its packets averaged 42 of 60 kB. Fewer packets then need [fewer bytes](summed-hints.md).

## Not built

The savings are computed, for a validator's 63 MB/s.

| option | MB/s | why not |
| --- | --: | --- |
| No nonces in preflights | 8 | They make a proof fresh, and the [alternatives](preflight-prefixes.md) change every client's proof. |
| Prefixes for the recipients that a cache knows | 2 | A cache miss for each preflight on the gateway's engine, which is its next limit. |
| Fewer spares for partial batches and guesses | 1.3 | More hedges for 2%. |
| One leaf for equal reads | | Each has its own nonce. |
| Shorter vote lists | under 1 | Certificates are 2% of the bytes. |
| No BBR on short routes | | It paced at 120 to 210 MB/s there, or 0.4 ms per packet. No link was limited by its receive window or its send buffer. |
