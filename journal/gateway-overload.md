# The gateway's capacity and overload control

## Problem

One gateway should carry 250,000 transfers/s at about 4 µs each, and keep 90% of its capacity when
twice as much is offered. A fixed window cannot do that everywhere: a wide-area round trip needs
40,000 transfers in flight, which is many seconds of queue for a small deployment.

All figures except where noted come from `cargo run --release -p quorumpay-gateway --example
capacity`: one gateway process, 40 mock validators that answer after 3 ms, real signatures and TLS,
a new account for each transfer, 32 cores.

## Cost per transfer

With AVX-512 IFMA, on a machine with a load average of 30 to 60:

| offered per second | final per second | CPU per transfer |
| --- | --- | --- |
| 25,000 | 25,000 | 32 µs |
| 100,000 | 100,000 | 11 to 12.5 µs |
| 250,000 | 232,000 and 250,000 | 8.1 to 8.2 µs |
| 700,000 | 597,000, and 184,000 (see the resends below) | 7.0 and 10.2 µs |
| 20,000 over 15,000 connections | 20,000 | 73 µs |

**The 4 µs budget is missed.** The figures fit about 5.7 µs per transfer plus 3.3 ms per batch.

- Per transfer, sender signatures take about 2.2 µs. Most of the rest is sending each transfer to 40
  validators, over 5 KB in total: copies, AES-GCM and the kernel. The budget had left that out. In
  the profile at 250,000/s, the driver's largest functions sum to about 7%.
- A batch is 80 writes and up to 70 reads, and half of the profile at 25,000/s is in the kernel, led
  by context switches. One worker thread instead of three lowered 32 µs to 21 µs at that rate, but
  already shed load at 100,000/s. The default stays at three.
- Not tried: holding a certificate until the next batch leaves, which would halve the writes. A payee
  that spends at once through another gateway would then race with its own credit.

## Overload

The window shrinks by a tenth every 50 ms while the queueing delay is above a target, and grows
otherwise. The delay is the wait for verification plus the validators' median latency above their own
minimum, so distance does not count.

On a quiet machine without AVX-512 IFMA, with three verifier threads and a target of 60 ms, three
runs each:

| offered per second | final per second | p99 of admitted transfers | peak memory |
| --- | --- | --- | --- |
| 100,000 | 100,000 in each | 37 to 41 ms | 260 MB |
| 250,000 | 128,000, 139,000, 134,000 | 97 to 107 ms | 326 MB |
| 450,000 | 138,000, 144,000, 139,000 | 99 to 108 ms | 341 MB |
| 900,000 | 107,000, 141,000, 145,000 | 690, 96 and 94 ms | 331 MB |

Goodput holds at twice and at three times the capacity. At six times, one run of three fell.

## Wrong guesses

- **A target of 60 ms.** With real validators on a machine with a load average of 200, latency was
  high for reasons that no window could change. The gateways shed a fifth of 25,000 transfers/s, and
  their throughput matched the minimum window divided by the latency. A slow disk or a longer route
  would do the same. The target is now 200 ms and the minimum window 4,096; later runs on that
  machine carried about 50,000/s. Admitted transfers now wait longer under real overload, and the
  table above was not repeated.
- **Resending after 500 ms.** At 700,000/s one run collapsed to a median of 2.4 s. The likely cause
  is that the client resent operations to a gateway that was only behind. It now fails over early
  only from a silent gateway, and waits 3 s for a busy one. The gain was not measured alone.
- **One thread count for everything.** Three verifier threads were the limit without AVX-512 IFMA.
  An idle one costs nothing, so they have their own setting, with a default of up to eight.

## Lookups that never ended

Once the overload test asserted completion, it failed on a busy machine: thousands of transfers were applied at every validator,
and their senders never got a certificate. The driver sent 4,000 lookups/s whether or not they were answered, and discarded an
answer after about 100 ms. Once a validator's queue was longer than that, every answer was late and the queue never drained.

A longer timeout would only move the threshold. Instead, a validator with an overdue lookup gets no new one, and a late certificate
goes into the cache for the resubmission. The two changes were measured together only.

The test's workload ran with 4 validators, 300,000 accounts and development builds, each run pinned to 2 cores of a busy machine.

| build | second in which the last transfer was resolved | audit |
| --- | --- | --- |
| before | 39; never, with 5,468 open; given up at 40 | passed; failed; failed |
| after | 12; 12; 14 | all passed |

Each lookup still rehashes its whole record at the validator.
