# Floods of other classes took the payments' share of a slow validator

**Found by** the overload simulation, whose validators serve most classes from one queue. Payments at half of the slow one's capacity kept 84% of their goodput beside a flood of reads, and 31 to 44% beside floods of all classes.
Beside a liar that helps and refuses in turn, a flood of revocations timed out instead of being shed, and light payments took up to 3.4 s.

All figures are virtual time, with four validators of which one is faulty, one gateway, and the worst 2 s of a run.

## Causes and fixes

| cause | fix |
| --- | --- |
| Every class aimed at the same 200 ms of queueing. The floods held the queue above that, so the payment window fell to its minimum | After a late payment, the classes that shed share half of the payment window. In one queue the shares follow the windows, whatever the latencies are |
| A limit that ended after 2 s let the queue jump by over 200 ms, which alone is a tenth of 2 s | The limit doubles every 2 s instead |
| **A restricted client's reads and preflights had no window.** Late answers restricted the flood of displayed states, which then took a third of the validator | The restricted class has a window like any other |
| The first bursts of seven classes were over a second of the validator's time, before any feedback | All classes together use two bursts |
| A validator got 384 KiB of expiry requests whatever it served, which was 3.5 s of revocations, and one batch could have a thousand | That window follows the validator's rate, and a batch has at most 256 |
| An expiry request left its class's window at a quorum of votes, so a liar's prompt refusals admitted more than the slow validator could serve | It stays until every healthy validator has voted |

## Steps

The rows from the third on are cumulative.

| step | all classes | reads | displayed states |
| --- | --: | --: | --: |
| An allowance of 50 ms for classes that shed while payments are late | 56% | 90% | 87% |
| That allowance at once, with a shared minimum window and a window for expiry requests | 71% | 92% | 93% |
| Half of the payment window in place of the allowance, for 2 s | 76% | 82% | 97% |
| The limit doubles | not run | 91% | 97% |
| A window for restricted clients | 90 and 95% | | |
| Two shared bursts | 97.5% in three seeds | | |
| **Without two further rules on the burst, which had become unnecessary** | **97.5%** | **93%** | **97%** |

With three gateways, the shared bursts raised the goodput beside all classes from 42 to 99%. The other floods alone leave 94 to 100%.

With the window for expiry requests alone, no revocation timed out in four seeds, where three had, and the slowest payment took 1.5 s. The shorter batches brought that to 1.1 s.
One of 24 seeds then still had timeouts. Ending the classes' slow start beside liars only moved them to another seed; the last rule above ended them, with a slowest payment of 1.24 s.

## Wrong guesses and rejected options

| option | result |
| --- | --- |
| An allowance of 100 ms, or 50 ms with a minimum of 4 KiB and without the wallets' floor | 55 to 71% beside all classes, and a late payment would throttle wallets' preflights without any flood |
| Yielding without the condition on the payment window | A flood beside light payments lost over a tenth of its own capacity |
| A shed payment also starts the limit | No gain: 89 and 95% against 90 and 95% |
| Classes also yield while liars may set the rate | The slowest payment fell to 0.8 s, but revocations to a third of their rate beside any one lagging validator |
| That corrected preflights escape their window | They do, but each correction needs a quorum's answers first. The trace showed restricted ones instead |

## Cost

With all classes flooded, payments can have about 60% of the slow validator, and preflights keep 30% through the wallets' floor. The other classes share the rest, and up to 85% of their modest clients' operations are shed.
A class that sheds within seconds of a late payment opens its window more slowly. Two flooded classes can use both bursts, and a step in a third then opens by its slow start alone.
None of this was measured on real processes, whose validators limit reads themselves.

**Tests.** `payments_keep_their_goodput_beside_a_flood_of_any_class_and_of_all`, `flood_of_revocations_is_shed_in_time_beside_a_byzantine_validator` and `reads_of_a_restricted_client_have_a_window`.
