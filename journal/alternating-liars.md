# Liars that help and refuse in turn

## Problem

Ten of the overload simulation's seeds 0 to 199 fell below 90% of the possible goodput for some 2 s, all with such a liar. [Earlier attempts](flow-control.md#what-the-simulator-found) changed the slow
validator's window. Traces of the worst 2 s, which follow the end of the liar's help, showed what that validator did instead of useful votes:

- It voted on batches that had only been sent to test it, behind up to 1.2 s of records.
- It paid the fixed cost of dozens of batches of 10 to 20 transfers. A liar's late status had raised the round trip for 5 s, so the gateway saw no queue and kept its 5 ms.
- That round trip also enlarged the window, and so other batches, to over 200 ms of its time each.

## Rules

| | rule |
| --- | --- |
| R | A round trip that has risen is measured again every 250 ms |
| P | A validator whose certificates queue gets no probe batch |
| A | A full batch is a quarter of the window without the base latency |
| T | A round trip has at most four batches |

Each row ran the 15 overloaded seeds that have this liar. A seed moves by several points with any change, so only the counts mean anything.

| rules | seeds that pass | lowest goodput, % |
| --- | --: | --: |
| None | 6 | 83.4 |
| R, P, A | 11 | 81.1 |
| R, P, T | 9 | 81.8 |
| R, A, T | 13 | 82.8 |
| P, A, T | 13 | 86.5 |
| All four | 14 | 88.1 |
| All four, and batches of under 384 transfers | 12 | 88.1 |
| All four, and a vote window of 60 ms after an obsolete vote | 13 | 88.7 |
| All four, with rarer probes and a bypass of 1 s | 9 | 87.9 |
| All four, with a sixth of the window for a batch | 15 | 92.8 |
| The [slow start](slow-start.md); A and T only while a slow validator is a near spare | 11 | 83.5 |
| **The same, and A holds for 5 s, without a slow start** | 13 | 87.5 |

**The row that passes everything is rejected.** A sixth of the window is 33 ms of the rate, and the interval grows to 40 ms, so the gateway throttles itself whenever votes take over 66 ms beyond the round trip.
That keeps every queue short, and the limit does not see the price: seed 171 fell from 3.5 times the slow validator's capacity to 1.1.

A and T slow the growth of the rate and add up to a quarter of a round trip. So they apply only where a liar can pump: a quorum is possible without the slow validators, but has at most two spares.
With f validators down that is never so.

**Wrong guess:** that an unanswered certificate shows a backlog. A validator that had been silent then got no probe until those requests expired. Only measured latencies count.

The rules were chosen on these seeds, and no others of their kind were run.

## Seeds 11, 128 and 179

**Seed 11 was another fault.** Of four validators, a liar with lost requests and the slow one were the upper half, so the upper median was the slow one's own delay, and it did not count as lagging.
It then spent 30% of its time on batches of one to six reads. With the lower median that seed rises from 88.6 to 97.9%. Of seeds 0 to 199, 197 pass: 12 (88.7%), 128 (87.5%) and 179 (89.6%) fail.

In 128 and 179 the slow validator still holds about one obsolete batch of each gateway when the liar stops helping. Halving queued batches while there are few spares gave 95.0 and 92.4%, and 90.9% for seed 12;
none of the 49 seeds that ran failed. Thirds gave 94.1 and 88.3%. It was not kept: it doubles the fixed cost of batches at every overloaded validator, which was not measured on real processes.

The lower median also ended the known issue of mixed traffic under overload: its test now passes with every behavior.

## A sixth, only beside liars

A full batch is now a sixth of the window during the 5 s in which the window does not double, which never holds with f validators down. After the [order of arrival](arrival-order.md), the same 15 seeds gave:

| a full batch in that state | seeds that pass | lowest goodput, % | seed 171's payments, thousands |
| --- | --: | --: | --: |
| A quarter | 14 | 89 | 94 |
| **A sixth** | 15 | 90 | 95 |
| An eighth | 13 | 85 | 52 |

The rate of seed 171, for which the row above was rejected, thus stays over the whole run, though its worst 2 s fall from 3.2 to 2.3 times the slow validator's capacity.
With the later changes to batching, **all of seeds 0 to 199 pass,** the lowest at 91.1%. The 24 seeds of the fixed scenario, which had no part in the choice, have 93 to 97%, and its two expected failures are now one ordinary test.
The fixed cost of the additional batches was not measured on real processes.

## The 2 s after a stall

Of 24 seeds, most had 90 to 92.5% of the offered load in those 2 s, and seed 1 had 88.7%. The expected failure passed if any one seed failed, so it guarded none of the others.

In that seed, the liar helped for one second of the stall. The stalled validator then had 690 ms of obsolete work, of which 450 ms were 480 records of about five transfers, mostly their fixed cost.
The batching delay now doubles while there are few spares and a slow validator's certificates are 100 ms to 4 s late. Without the condition that its last responses were slow, 13 silent validators added 5 ms, which `thirteen_are_silent` forbids. Seeds 0 to 3, 15 and 16 rose from 88.7–92.2% to 97.7–99.4%, and the test asserts each of the 24.

It costs payments 2.5 ms on average in that state, which a Byzantine validator can cause if at most two other spares are prompt. Withholding the records from a stalled validator was rejected on paper: the simulation has no relay,
so that work would vanish instead of moving.
