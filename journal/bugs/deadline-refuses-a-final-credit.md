# A deadline gives `insufficient_funds` without a proof

**Found by** a model that tested [the wait for a late credit](final-credit-gives-insufficient-funds.md) on processes.

**Symptom.** A gateway returns the certificate of 500 and fails. The payee pays 400, and its route stalls (timeout of 8 s) or answers after 1 s (timeout of 3 s). It gets `insufficient_funds`.

**Cause.** A deadline refused the payment unless a `MaxBalance` preflight had been refused. One that was unsent, in flight or failed thus counted as a proof.

**Fix.** The rule is deleted: a deadline always gives the timeout's error. Keeping it for the first second of the wait would not do, because that second starts after the first read, however slow that is.

**Tests.** `deadline_during_the_proof_of_a_bound_is_no_refusal`. `deadline_ends_the_wait_without_a_refusal` replaces a test that required the unproven refusal.

**Cost.** An unfunded payment with a timeout of about 1 s or less gets `not_sent` or `unavailable`, and so no cause.
