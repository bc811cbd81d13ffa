# A gateway's cost and a payment's latency

## Problem

With 13 of 40 validators down, the goal against release 0.2 was 0.8 times the p50, the p99 and the gateways' bytes, 0.75 times their CPU
time, and 0.85 times a validator's. At `0d501ab` the ratios were about 0.9, 0.85, 0.78, 0.86 and 1.0.

## Where the time goes

A p50 of 26 ms was about 5 ms at the client and on its link, 5 of batching delay, 3 in the gateway, 9 in the network, and 4 to 6 in the slowest validator.

The network's part is measured with a bare echo between the same machines: 6 senders, 27 receivers, time until all have answered, 2 s for each row.

| every 10 ms, unless stated | p50 at the six senders, ms |
| --- | --- |
| 100 bytes | 6.7 to 7.4 |
| 42 kB | 7.7 to 8.9 |
| 42 kB, and 2.4 kB after the answers, as for a certificate | 8.3 to 10.3 |
| 42 kB, with the senders' ticks staggered | 9.0 to 9.9 |
| 21 kB every 5 ms | 8.7 to 9.8 |

`cubic` was no better than `bbr`. So 14 ms are outside the product, and 0.8 times 29 ms leaves 9 for batching, gateway and validator.

## Options

27 validators of 4 cores, 6 gateways, 4 million accounts, 200,000 payments/s for 16 s. Each value is one run, and each group used other machines, whose
hosts withheld up to 0.9 of a validator's cores. **Compare only within a group.** CPU is in cores: the median validator, and all gateways.

| variant | p50, ms | p99 | validator | gateways | gateway MB/s |
| --- | --- | --- | --- | --- | --- |
| Release 0.2 | 29 | 72 | 1.20 | 5.29 | |
| `0d501ab`: three worker threads | 26 | 62 | 1.20 | 4.56 | 676 |
| One worker and one verifier thread | 27 | 46 | 1.18 | 3.38 | 675 |
| One worker, a delay of 5 ms | 26 | 65 | 1.40 | 3.90 | 716 |
| One worker, coordinate hints | 33 | 58 | 1.08 | 3.66 | 1,023 |
| *Second group* | | | | | |
| Release 0.2 | 33, 34 | 129, 78 | 1.23, 1.24 | 5.79, 5.49 | |
| [Validator threads](validator-cost.md), [recipient prefixes](address-prefixes.md), certificates with the next batch | 33 | 58 | 1.14 | 4.47 | 614 |
| **The same with two workers** | 30 | 55 | 1.14 | 3.83 | 614 |
| Two workers, 7 ms | 31 | 54 | 1.21 | 4.18 | 631 |
| Two workers, 5 ms | 27 | 52 | 1.36 | 4.62 | 654 |
| *The same machines, 20 minutes later* | | | | | |
| Release 0.2 | 35, 40 | 62, 77 | 1.29, 1.21 | 5.69, 5.38 | |
| Verify most of a batch 2 ms before its tick | 31, 34 | 52, 112 | 1.18, 1.18 | 3.87, 4.12 | 614 |
| Send to the slowest validators first | 32, 32 | 147, 57 | 1.17, 1.15 | 3.83, 3.90 | 614 |
| Both | 31, 35 | 61, 97 | 1.18, 1.20 | 4.04, 4.10 | 614 |

The three changes of the second group's second row were not measured apart on these machines. Only the prefixes affect the bytes.

## Decision

- **Two workers.** One is cheaper, but is 83% busy under mixed traffic, and could not take a failed gateway's load.
- **A delay of 10 ms, without hints.** 5 ms reaches the p50 goal, and hints nearly reach the validator's, but each makes the other figure worse than in release 0.2.
  Under mixed traffic the slowest validator's load sets the p99, which matters most. There, 20 ms was no worse than 10.
- **Early verification and the send order are removed.** Each should have saved 1 to 2 ms by calculation, and neither was visible.
- **Lookups and small retries also wait for the next batch.** In `cluster-flash-sale`, retries were a third of a validator's 1,243 vote requests per second,
  each with its own packet. The gain is not measured alone.

## Next

- Reads are a quarter of a gateway's bytes under mixed traffic. A prefix with a keyed fingerprint would take 12 bytes instead of 32, and needs a fallback that liars
  cannot trigger for others. Or stop at f + 1 equal replies, which fix the median, at the price of a second round trip for busy accounts.
- The slowest validator's commit takes 4 to 10 ms, against a median of 2. One sync instead of two needs a format that still tells a torn write from damage.
