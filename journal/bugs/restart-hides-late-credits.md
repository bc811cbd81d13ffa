# A restarted validator proves a false `MaxBalance`

**Found by** a model that tested [the wait for a late credit](final-credit-gives-insufficient-funds.md) on processes.

**Symptom.** A gateway returns the certificate of 500 and fails, and the validators restart. The payee's payment of 400 gets `insufficient_funds` after 1 s.

**Cause.** A loaded lock has the time zero, so the first purge dropped it as older than 25 s. A lock that a snapshot holds as archived was never listed.

**Fix.** The age of a loaded lock counts from the validator's first tick. A snapshot has no outputs of an archived lock, so the validator refuses `MaxBalance` for 25 s after it has loaded one without an equivocation proof.

**Tests.** `loaded_lock_is_a_late_credit_from_the_first_tick` and `archived_lock_of_a_snapshot_leaves_late_credits_unbounded_until_it_is_old`.

**Cost.** True refusals take up to 25 s while over f validators are in that period.

The age limit [was removed later](old-lock-hides-a-final-credit.md), with that cost and the first of these tests.
