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

One test lost its strength on the way. A helper had to follow a report's job to its new queue, and then delayed the wrong job
for votes. The promise check found that by disabling the second signature, which the test should have caught.
