# An outage made a cancellation indeterminate

**Found by** seed 10229 of the simulator.

**Symptom.** A reopened wallet had a pending transfer, and was cancelling a payment behind it. That ended as `indeterminate`, although the store had no copy.

**Cause.** Three state queries failed in an outage, and the fourth showed the slot used. The submission that asks for its certificate was the check's fourth failure. A used slot without a certificate counted as
another copy's transfer. A wallet behind another device had the same result, which the simulator excused.

**Fix.** Such a slot leaves the check without a result, until an indexer has failed to return its certificate. A waiting call gets `unavailable`, and the wallet continues. Without a call, it also outlasts an indexer's failure.
The simulator's excuse is removed.

**Test.** `cancellation_is_not_indeterminate_if_its_last_attempt_fails_behind_a_used_slot`. **Cost:** none.
