# One testkit

## Problem

At `d945f4a`, seven test suites built their own cluster, and five places implemented dishonest validators. Three clusters
faked the validator. Each protocol change had to be repeated in all of them, and the driver's fake had already drifted: it
never returned `Duplicate`, kept no deferred transfer and counted no credits.

## Decisions

| question | chosen | rejected, without being built |
| --- | --- | --- |
| Does the cluster contain a network? | No. A test passes requests and schedules responses | One event loop for all suites. The relay's tests count 2 ms ticks and the driver's assert exact round trips, so their timing would have changed. The simulator already is that loop |
| Whose clock do a validator's commit delays use? | Each node has a clock that may run ahead of the test's | One clock, which adds those delays to the latencies that the driver's tests assert |
| What is shared of dishonest behavior? | Mutations with parameters. Each caller chooses among them | One list of behaviors. The proxy lies in real time about real responses, and the simulator also answers for a validator that is recovering |
| Are the indexer's archives real? | They are scripted, on top of real validators | Real archives cannot hold the forged, unfunded and conflicting records that those tests need |

## Result

The simulator draws the same random values in the same order, so its trace hash for seeds 0 to 63 did not change. One
expected value changed: a driver test expected a credit count of 0 for an account that had been paid, as the fake reported it.

The proxy now flips one bit of a listed chain hash where it drew a random hash, and signs a vote again even if the mutation
left it unchanged.
