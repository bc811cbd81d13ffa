# A gateway's threads, and what delays a batch there

## Problem

Two threads ran a gateway's state machine, its writes of 320 MB/s, and its clients' connections. On separate machines they were busy for 1.1 to 1.3 cores, on hosts that withheld up to 2 cores.
The verification of a batch took 0.7 ms, but 9 to 23 ms at p99, and Rayon's threads spent more time in the run queue than on a core.

## Decision

The state machine has its own thread, and the validators' connections have three. Workers encode the proofs of preflights. Verifiers are blocking threads that do not spin, and they run every job of restricted clients.
