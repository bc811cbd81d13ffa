# Full batches do not wait for a long batching delay

## Problem

Payments are admitted when a batch leaves, and [a batch is at most a quarter of the window](flow-control.md#what-the-simulator-found). So the limit on a batch's size
was also a limit on the rate: a quarter of the window per interval. The window is 256 payments plus 200 ms of the certified rate. Its growth therefore slows
as the interval nears 50 ms, and beyond that the rate stops at 256 / (4 × interval − 0.2 s). That gives 1,280/s at 100 ms; real processes settled 1,279 to 1,281.

## Options

| option | result |
| --- | --- |
| Half of the window per interval | Not built. By the same formula the limit moves to 100 ms, and `batch_delay_ms` goes up to 255. |
| A full batch, which is a quarter of the window, leaves at once | Every delay carried the load below. But a burst of future sequences took the whole window before the first refusals restricted its client: 13,901 votes, against the test's limit of 10,000. |
| A full batch leaves at the next multiple of 5 ms, also while batches queue | The 24 overload seeds with a liar that helps and refuses in turn had a mean goodput of 87.99%, and 8 passed. The test requires 88% and 10. |
| The same, but a quarter of the queueing time apart | One of those seeds fell to 73.7%, against a limit of 78%. |
| **A full batch has the schedule of a 5 ms delay,** including the interval's growth while batches queue | Chosen. With a delay of 5 ms or less, nothing changes. |

Any change to the requests acts as a new seed in that test, so the third and fourth results may be noise. Those options had no measured gain to set against them.

**Wrong guess:** that the interval's growth to 40 ms behind slow validators throttles admission in the same way. It follows the age of the second-oldest
open batch, so several batches stay open. With replies delayed by 60, 90, 120 and 150 ms, payments filled 93, 97, 101 and 100% of the window at their peak.
Recovery from a stall was not compared.

## Gain of this change alone

Virtual time: one gateway, 4 validators, 8,000 accounts and a round trip of 2 ms. The load steps from nothing to 10,000 payments/s for 700 ms. Latencies are those of final payments.

| `batch_delay_ms` | final of 7,000, before | after | mean and maximum in ms, before | after | records, before | after |
| --: | --: | --: | --- | --- | --: | --: |
| 5 | 7,000 | 7,000 | 6, 8 | 6, 8 | 141 | 141 |
| 10 | 7,000 | 7,000 | 9, 17 | 8, 13 | 71 | 74 |
| 20 | 7,000 | 7,000 | 53, 115 | 13, 24 | 36 | 46 |
| 40 | 4,197 | 7,000 | 283, 342 | 18, 45 | 26 | 41 |
| 60 | 1,931 | 7,000 | 286, 351 | 18, 65 | 17 | 37 |
| 100 | 979 | 7,000 | 305, 351 | 18, 47 | 11 | 33 |
| 255 | 337 | 7,000 | 262, 316 | 21, 218 | 5 | 32 |

Real processes: 4 validators with relays, one gateway and the generator on 4 cores with IFMA, in the development profile. 100,000 accounts, Zipf traffic, 1 s of warm-up and 4 s of
measurement, with TLS and fdatasync. Old and new gateways alternated, and these are all runs. Every audit passed.
**The machine was very busy** (load average 15 to 34 on 32 cores), and tests ran on the same 4 cores, so the latencies are only indicative.

| `batch_delay_ms` | offered/s | settled/s, before | after | p99 in ms, before | after |
| --: | --: | --- | --- | --- | --- |
| 60 | 10,000 | 4,310, 4,160, 4,193 | 10,108, 10,103, 9,934 | 7,930, 8,344, 8,266 | 71, 67, 79 |
| 100 | 4,000 | 1,281, 1,279, 1,281 | 4,058, 4,069, 4,070 | 8,180, 8,163, 8,180 | 81, 77, 85 |

Every old run left payments unfinished, and no new run did. The default delays are 5, 10 and 20 ms, so default settings gain only while the window grows, and only with over 4 gateways.

## Cost

A full batch holds 64 payments plus about 50 ms of the rate. Under heavy load, a delay over 50 ms therefore saves few further batches.
Restricted clients' payments never count as a full batch, so their rate still falls with a very long delay.
