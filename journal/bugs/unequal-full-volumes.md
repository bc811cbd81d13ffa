# Unequal full volumes and a stopped validator halt payments (open)

**Found by** a model that read `Availability::lacks_catch_up_space`. It was reproduced in virtual time, and not on real processes.

**Symptom.** Checkpoints have stopped everywhere. The smallest archive volume fills, and the other three validators of four continue until theirs do. One of those stops, and the relays return.
Payments do not resume until that validator is back, or a volume is enlarged. Nothing is lost. If it stops before the volumes fill, payments resume.

**Cause.** A validator signs only a cut that includes its own state, and only after applying it. The quorum needs the validator that has no room for those records, and it can prune only after two checkpoints.

**A fix was tried, and undone.** A validator that waits for checkpoints took records and payments below `min_free_bytes`. With a reserve of 100,000 bytes and 256 accounts, the network then resumed at a
difference of 60,000 bytes between the volumes, where it had at 30,000. It still halted at 100,000, and the change broke the promise that a full validator does not vote.

**No threshold is enough,** because the difference has no bound. The other options change the protocol:

| option | flaw |
| --- | --- |
| Stop payments when the first validator is full | One liar stops the network. |
| Prune records that no checkpoint covers | A recovery can miss their transfers. |
| Sign the older cut of the full validator | The order of checkpoints would need a durable record of each signed and inherited cut, and a checkpoint would lack transfers from before its stated time. |

**Tests.** `known_issue_validator_stops_after_unequal_disks_have_filled_without_checkpoints`, and `quorum_that_fills_unequal_disks_together_resumes_with_its_relays` for the cases that resume.

The same runs showed that [catch-up overran a small reserve](catch-up-overruns-the-reserve.md).
