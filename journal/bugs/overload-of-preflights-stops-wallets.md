# An overload of preflights or reads ended all wallets' payments

Found by a model that tested release 0.5.0. Neither form needs a fault or a dishonest client.

| symptom | cause | fix |
| --- | --- | --- |
| At twice the rate that the gateway could verify, no batch of preflights left, and its memory grew by 60 to 170 MiB/s | A batch is held while a job verifies its preflights. The engine starts the next job before it polls, so the poll always found a hold, and verified preflights collected without a deadline | Verified operations wait for no further job. Payments had the same hold, until their window was full |
| At twice the rate of a 25 Mbit/s link, 0 preflights or reads per second were answered, and none was shed | Only payments had a window. The other classes were admitted at a fixed rate, and then waited in the driver, oldest first, so each batch left just before its deadline | Every class has a window by its served rate, and its excess is shed in the fair queue |

The gateway's tests missed the first because their loop polled before it started the next job. It now has the engine's order.
The overload simulation missed the second because it overloaded only payments. It now floods each class.

## Design

- **An operation leaves its window when a quorum has answered.** A slot query waits 1 s for a silent validator, and a corrected preflight takes three round trips.
  Counted until their replies, those would exceed the queueing allowance, and one silent validator would shrink the window to its minimum.
- **The windows of preflights and proposals are at least that of payments.** On routes of 20 ms or more, the validators' windows for reads and preflights have a slow start too.
  On every route it failed `flood_of_refused_preflights_is_restricted`, as [it did before](../slow-start.md).
- **The burst shrinks while operations are late.** The first attempt had a fixed minimum of 256 KiB. That passed each class alone on a fast link, but was a standing queue: with all classes
  overloaded, every preflight timed out in the simulation, and payments kept 35% of their goodput.
- **The base latency is the lowest round trip.** With the latest one, as payments have it, a flood of reads enlarged its window by its own queue on the link, and payments took 1.9 s.
- **Displayed states are a class of their own.** They shared the window of reads, which f + 1 fast validators answer. Reads then earned a window in which 97% of the admitted states timed out at a slow validator.
- **Queries take turns with reads and proposals** for the validators' windows, which they share. They were always polled last, so a flood of reads had most signed reads time out.
- **Rejected: admit while a quorum of the validators' windows has room.** It needs no second window, but liars that answer at once would keep it open while a needed validator falls behind.
- **Rejected: shed a batch that has not left within 300 ms.** Its signatures are verified by then, and it is shed without regard to its clients' shares.

## Tests

`batches_leave_while_one_verification_follows_another`, `each_class_keeps_the_capacity_of_a_slow_validator_under_overload`,
`no_class_times_out_or_stops_payments_on_a_limited_link` and `all_classes_are_served_while_all_are_overloaded`.
`queries_that_wait_for_a_silent_validator_keep_their_rate` and `step_of_corrected_preflights_on_a_long_route_is_not_shed` guard ordinary traffic.

## Cost

Wallets' payments and reads, with 3 of 4 validators, 2 gateways and 400,000 accounts on 4 cores, in the development profile. The builds alternate, three runs each.
Other jobs kept the machine at a load of 100 to 200 on 32 cores, so the latencies are noisy. Every operation of every run completed, and none was shed.

| workload | measurement, ms | before | after |
| --- | --- | --- | --- |
| 5,300 payments/s and 4,000 reads/s | Payments' median | 51, 33, 46 | 41, 44, 49 |
| | Payments' p99 | 93, 79, 143 | 78, 84, 192 |
| | Reads' p99 | 70, 57, 98 | 58, 61, 170 |
| 7,300 payments/s and 4,000 reads/s; a needed validator's link gets a delay of 150 ms for 5 s | Payments' p99 | 800, 854, 784 | 882, 847, 770 |
| | Reads' p99 | 381, 373, 357 | 457, 449, 430 |

The last row is a cost: after a route becomes longer, the window of reads must open again. The peak rate and 40 validators were not measured.
If all classes are overloaded at the same instant, some operations of their first bursts still time out in the simulation.
