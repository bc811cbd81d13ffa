# The simulated operator responds to a damaged lock

**Problem.** Seed 11594 failed its liveness check. It corrupts the only copy of an abandoned transfer, in a lock archive, so no node can complete
that transfer. Only `ListLocks` reads the entry, and omits it. The simulated operator replaced disks only after `Rejection::Unreadable`, so the lock stayed.

The simulator was wrong. In a server, the scrub follows each failed read and raises `damaged_items`, which fires `QuorumPayArchiveUnreadable`, and
[the runbook](../docs/operations/runbook.md#quorumpayarchiveunreadable) has the operator restore or discard the state. The simulator ran no scrub.

| option | result |
| --- | --- |
| Exempt the slot from the liveness check | Not tried: it weakens an invariant |
| Replace the disks after any failed read of the lock archive | Not tried: it also discards a state whose damaged entry no slot needs, and the reader is private to the validator |
| Run `Scrubber::follow_failed_reads`, and replace the disks if `Validator::has_damaged_lock` | Chosen. Seed 11594 passes with one replacement |

This runs only with a corrupt archive and after the fault period. [A later change](restored-checks.md) simulates the whole scrub, and replaces the test of that seed by a script.
