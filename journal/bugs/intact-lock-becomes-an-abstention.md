# A recovery on an intact log withdraws its lock (open)

**Found by** the simulator's seed 1527, and then by a model that reviewed the recovery, on real processes.

**How it shows.** Three validators of four lock A, and one locks B. One of the three restarts without its watermark before relays complete A. Its recovery
learns of B, and it then votes for neither. A's certificate stays valid, but only its holder can get it applied.

**Attempt.** Keeping the existing lock in `adopt_locks` makes the expected failure pass, and gives two certificates in
`logged_lock_yields_to_a_reported_lock_that_a_duplicate_has_certified`. There, a duplicate of the validator has voted for B, and B is certified.
The recovering validator has the same log and gets the same reported locks in both tests, and no attestation shows a vote that only the sender holds.
So a recovery cannot both keep the lock and end the fault of a duplicate.

The second run needs no duplicate either. The validator's data is copied with its lock on A. It loses its disk, recovers before any other has locked A, and votes for B. It then moves to a new host with that copy.
Only the watermark, which is missing, could show that the log is old.

**Expected failure.** `known_issue_recovery_on_an_intact_log_abstains_from_an_equivocators_transfer`.
