# An upgrade withholds the locks beside equivocation proofs

**Problem.** Release 0.4.0 [did not withhold](bugs/upgrade-ends-the-withholding.md) an older snapshot's lock if its slot had a proof. A validator that had
applied that slot, lost its disk and recovered under 0.3.0 thus signed a lower sequence than before. The exception existed for payrolls of 0.3.0, which
no longer need to run.

| option | result |
| --- | --- |
| Delete the exception | It misses every validator that has run 0.4.0, whose snapshots claim a complete list |
| Withhold locks with proofs at every start | No format changes, but after f + 1 recoveries each restart makes all newly frozen accounts unreadable, for good |
| A new marker for a complete list | Chosen. A snapshot with the marker of 0.4.0 gets the locks with proofs added once |

The marker is a new snapshot item, so the directory's version rises to 3, and 0.4.0 refuses it before it writes. The model has no signed reads, and is unchanged.

**Cost.** A validator that has ever recovered withholds each account that is frozen at its upgrade, even if it was frozen after the recovery. Once more than
f do, that account's balance cannot be read. Payments to it and reads of other accounts continue.

**Test.** `recovered_validator_withholds_the_locks_that_its_snapshot_may_not_list`, with the marker of each release and a second start.
