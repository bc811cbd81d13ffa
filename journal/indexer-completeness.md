# The indexer's completeness

## Problem

Whether an indexer is ready, current or complete, and when it compares its store with a checkpoint, was decided in three tasks that shared two locks and the clock. Only tests with sockets
reached those rules, one scenario each.

## Design

`Completeness` gets the ends of lists, the sources' claims of omissions and the results of downloads, with the time. The task executes one action at a time. The counting of gaps stays in the
store, which has its own reference test.

The simulation is a test of the indexer's crate, with sets of up to 128 transfers. The network's simulator would have needed the store, which has threads of its own, and prunes too
rarely for these cases. The checks use the true sets only. 400 seeds take about 2 s.

## What it found

**A stream's cursor could overstate its progress.** A mark took any quorum of lists while fewer than f + 1 sources had claimed an omission. That quorum has an honest source without an omission, but
it may lag. With one that has pruned the transfer and one that lies, the mark covered a transfer that the store lacked, and another indexer would have skipped it. The defect showed while the
checks were written, and the previous rule failed at seed 381 of their first version. A mark now needs a quorum of sources without an omission.

**That fix alone stopped the marks.** If only a quorum is followed or up, one claim is never made up for, and is too few for a comparison. The check of convergence failed.

| option | verdict |
| --- | --- |
| Compare as soon as the current quorum needs a source with a claim | That happens at any start, by the order of the first lists |
| Compare if the others have not made up for the claim after a minute | Chosen. The indexer stays ready and current, and the pause after a doubtful claim bounds what a liar can cause |

`is_current` keeps its weaker meaning, so one validator's installation does not make readers leave.

## Mutations

The seeds fail for seven of eight: the previous marks, a list that counts from its end, marks without a quorum of sources, a comparison before the lists, `is_current` without the
claims or with f + 1 of them, and forgetting newer claims. Forgetting a claim that nobody has made up for survived them, and has a scripted test.
