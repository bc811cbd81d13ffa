# One write per tick

## Problem

A validator's cost is mostly per arrival: a packet, a wake-up of each thread on its way, a commit and a reply. A gateway's preflights and reads left at the tick,
its payments a millisecond later after their verification, and any class that had been idle at a time of its own.

## Decisions

| change | why |
| --- | --- |
| Every request waits for the verification of its tick's payments, for at most 3 ms | Holding the batchers instead can starve one: under an overload, each class is verifying at nearly every poll. The limit keeps a long verification from causing hedges. |
| After a batch of several transfers, other batches wait for the next tick | A lone payer's requests still leave at once. |
| A quorum's preflights skip the ticks that payments skip | They are the only other batches that the slowest validator gets. |
| Deferred certificates leave for each validator with its next write | A partial batch of preflights used to release them for all. |
| A connection's writer wakes after a poll's last frame, and takes 128 KiB | Another thread could start to write after the first. |
| The slowest validator's frames leave first | The copies of a tick take milliseconds to leave a host. |
