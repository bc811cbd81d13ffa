# `bench` wrote no report when the quorum was lost beside equivocations

**Found by** a model that reviewed the code. With two of four validators killed, `bench` exited with 1 instead of 4, and discarded
its measurements, including any violation that it had seen.

**Cause.** An attacked slot that no quorum read resolved was an error of the generator. An unfinished honest transfer was already a violation.

**Fix.** It is a violation too, so the lock check, the audit and the report follow.

**Test.** `lost_quorum_is_a_violation_in_the_measurements`, in virtual time.

**Cost.** Such a run also waits for the timeouts of the lock check and the audit.
