# Windows open from idle by a slow start

## Problem

On separate machines, a run that began at the full rate was shed for its first 2 to 4 s. In the first two seconds a gateway's votes took 87 to 137 ms against a base latency of 70 to 114, so nothing queued,
but its payments waited 264 to 297 ms for admission, and it certified under half of them.

A completion adds (base latency + 200 ms) / 500 ms of its cost to a window that also decays. At 100 ms that is growth by a factor of 1.3 per round trip, from 256 payments.

## Options

| option | result |
| --- | --- |
| A larger minimum window | Not built. The minimums of all gateways are a slow validator's standing queue. |
| A larger initial window | Not built. It does nothing for a step from a low rate. |
| **Work that the window has limited, and that took under the base latency plus 100 ms, adds its cost once more** | Chosen, for the payment window and each validator's vote window. |
| The same for every class | Rejected: a flood of refused preflights went deeper before it was restricted, and `flood_of_refused_preflights_is_restricted` failed. |

## Gain

A step from idle to 60,000 payments/s: 3 of 4 validators at a round trip of 80 ms, 3 gateways and 1,000,000 accounts on 10 cores, one run each. The builds also differ in
[BBR's restarts](lossy-routes.md), the first of which comes after these seconds, and in the validator's cost.

| | shed payments | p99 of the first second, ms | of the second |
| --- | --: | --: | --: |
| Before | 7,459 | 688 | 114 |
| Slow start | 0 | 299 | 133 |

This change alone, in virtual time, with a step to 10,000 payments/s at one gateway and votes that take 30, 60 and 90 ms: the slowest payment took 48, 189 and 373 ms, and now takes 46, 156 and 257.
It has not run on separate machines.

`interval_behind_slow_validators_lets_payments_fill_the_window` required a full window, which a window that has outgrown its load never is. It now accepts an emptier one only if no payment waits for admission.
That left its case of 60 ms without effect: the load filled 29% of the window, and the case passed with batches of a sixth or an eighth of it. The test now also offers twice the load, which must fill the window.
Those two mutations then reach only 75% and 84% at 60 ms.
