# The validator's components

## Problem

At `d945f4a`, `Validator` had 16 fields and 73 methods in 8 files, six of which imported each other. A request was matched in eight
places, and wildcards let a new one be served during a recovery. `respond_now` accepted any response, a vote included.

## Decisions

| question | options | choice |
| --- | --- | --- |
| How components reach the ledger and the outbox | Four arguments to each call; a struct of borrows; an owned `Context` | An owned field of `Validator`. It can be borrowed beside any component, and needs no lifetime. |
| The cycle from jobs to results to components to the outbox | Results as closures over `Validator`; a generic outbox; stateless work in modules of its own | `work/`. Closures would hide which results exist, and keep the cycle. |
| Signed replies from workers | Send them through a second commit; sign on the state thread; a token | `CommitToken`. A second commit would delay each direct payment, and a signature is most of the cost of a batch of one. |
| Report cutoffs, which a recovery used to clear | Let recovery call the report server; make the reporter's incarnation part of a cutoff's scope | The incarnation. Every recovery raises it, so neither component needs the other's state. |

The token shows that a barrier has passed, not that the caller chose the right barrier. The two callers of `create_barrier` still
need review, and the simulator's power losses check them.

## Result

The trace hash of seeds 0 to 499 was `5e7f88c7a7597e38` before and after the split.

These runs compare `d945f4a` with `7ce9f85`, which has all of the restructuring, the access rules and the connection limits. They
alternated, with 40 validators on one 32-core machine with IFMA, at 1 to 6% steal. Figures are CPU time per transfer, in µs.

| workload, accounts | process | `d945f4a` | `7ce9f85` |
| --- | --- | --- | --- |
| `retail`, 2 million | validator | 7.68, 7.67, 7.71 | 7.60, 7.68, 7.48 |
| | all gateways | 47.6, 47.7, 48.2 | 47.4, 48.0, 46.2 |
| | relay | 0.34, 0.34, 0.33 | 0.34, 0.36, 0.38 |
| `peak-one-machine`, 4 million | validator | 3.11, 3.25, 3.08 | 3.14, 3.16, 3.04 |
| | all gateways | 14.1, 14.7, 14.3 | 14.4, 14.7, 13.8 |
| | relay | 0.086, 0.093, 0.084 | 0.094, 0.099, 0.087 |

The peak saturated the machine in both builds, at 167,000 to 178,000 transfers/s. A relay now polls statuses and exchanges
heartbeats, which is the likely cause of its increase. We did not measure those alone.

One test lost its strength on the way. A helper had to follow a report's job to its new queue, and then delayed the wrong job
for votes. The promise check found that by disabling the second signature, which the test should have caught.
