# A late payment skipped the fee check

**Found by** a model that tested devices.

**Symptom.** Payments without their fee that arrived during a first phase were proposed, and blocked every device.

**Cause.** The second phase selected from the queue again, limited only by a count.

**Fix.** It takes only the leading payments whose recipients the first phase had.

**Test.** `payment_that_arrives_during_the_first_phase_is_not_proposed_without_its_fee`.

**Cost.** A late payment to another recipient waits for the next ballot.
