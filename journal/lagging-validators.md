# Reads and lookups spare a lagging validator

## Problem

With f validators down, every read needed the reply of every other, and lookups rotated by the latency of earlier lookups. So the validator whose votes set the rate served
all reads and an equal share of the lookups, and every read had that validator's latency.

## Options

| option | result |
| --- | --- |
| The lowest of f + 1 replies | Wrong: one liar reports 0. |
| Ask only f + 1 and a few spares | Not built. It would save a third of the reads' bytes. But a busy account's replies differ, and most batches of a skewed load hold one, so they would need a second round at all others. |
| **Ask a quorum without the lagging validators, and answer once the median is bounded** | Chosen. |

A median that f + 1 replies reach, and that f + 1 do not exceed, lies between two honest values. That is all that the median of q replies guaranteed, so the rule needs no
`min_sequence`. With 26 replies and f = 13, only the 13th and 14th values must be equal, which usually holds for a busy account too. If it does not, the lagging validators get the request.

A validator lags if its vote latency, less its round trip, exceeds twice the median by 15 ms. A distant validator therefore does not, and under half of them ever do.
Liars can change only who is asked first.

## Gain of this change alone

Virtual time: 7 validators, of which 2 are down and one queues for 60 ms, with a round trip of 2 ms. A read takes 2 ms, where it waited 62 for that validator. The lagging validator gets no
read with equal replies, and none of 20 lookups. The gain on real processes was not measured alone.

Signed reads and slot queries still go to every validator, because they need q signatures.
