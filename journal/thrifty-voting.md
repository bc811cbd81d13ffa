# Thrifty voting

## Problem

A validator that votes verifies every sender signature, which is most of its CPU time. Only q = 27 of
40 votes are needed, and a validator that only applies a certified record verifies no sender
signature. But with 13 faulty validators, a driver that asks too few, or the wrong ones, pays an
extra round trip on every batch.

## Options

| option | signature checks per transfer | when 13 validators fail |
| --- | --- | --- |
| Ask all (`spare_votes = "all"`) | 40 | no delay |
| Ask q + 3 at random | 30 | nearly every batch needs a second round; not built |
| Ask q + 3 healthy ones, probe the others in addition (the default) | 30, then 27 plus probes | batches in flight need a second round |

Both built options are one code path with a different selection size, so the comparison needs no
separate experiment.

## Measurements

In virtual time (`crates/driver/tests/driver/faults.rs`: 40 validators, 2 ms round trip, 5 ms
batches), the worst latency is 7 ms without faults. When 13 validators become silent, slow or
disconnected, or start to reject, refuse, forge signatures or invent views, it stays at or below
15 ms during the first 150 ms, and is 7 ms again after that. With four regions at 30, 60, 90 and
150 ms, the worst latency is 95 ms, and no batch widens.

On real processes: `retail` shortened to 8 s and 200,000 accounts, 50,000 transfers/s, 40
validators, 2 gateways, 32 cores with AVX-512 IFMA, three alternating runs each. **The machine had a
load average of 110 to 140 from other work.**

| per transfer | q + 3 | all |
| --- | --- | --- |
| validator CPU, µs | 6.80, 5.23, 7.25 | 6.99, 5.83, 6.85 |
| validator network bytes | 149, 135, 150 | 176, 154, 159 |
| gateway CPU, µs | 27.5, 16.3, 29.0 | 20.9, 14.0, 22.9 |

These runs show fewer bytes and no CPU gain beyond their noise. The expected gain is a quarter of the
signature cost, about 0.6 µs. At this rate the costs per batch dominate, and on such a machine late
votes probably widen many batches. The gateway's CPU time was higher in each pair. Its lower median
latency may mean more, smaller batches; the cause is not established. The default rests
on the signature count and needs a run at the peak rate on a quiet machine.

## Rules that were not obvious

- **A probe's vote does not count until the round widens.** A fast liar that refuses half of a batch
  would otherwise complete the other half early, and every validator would verify two certificates.
- **A transfer that nobody accepts does not widen its batch.** Four refusals endanger a quorum of
  30 voters, so one overdraft in each batch would turn thrifty voting off. Only a transfer with more
  than f acceptances can widen.
- **Refusing one half of an equivocation is honest.** The first version penalized whoever refused a
  transfer with more than f acceptances, which a 15 to 15 split satisfies. It now also requires at
  most f refusals.
- **Latency includes the age of the oldest unanswered request**, so a paused validator is left out
  before any timeout.
- **A retry's backoff is the delay of the queue that it waits in.** That bounds the retry batches at
  125 per second, with no timer for each transfer. A test found that a retry which outlived its
  deadline in such a queue ended the round for its whole batch; a round now lasts at least 500 ms.

## Known cost

Equivocations through a gateway often look certifiable among 30 voters, so they widen their batches.
Under that attack validators do the work of `"all"`.
