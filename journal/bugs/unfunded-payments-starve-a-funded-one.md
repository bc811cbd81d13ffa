# Unfunded payments starved a funded one

**Found by** a model that tested release 0.5.0. It was a known issue.

**Symptom.** With two unfunded payments per second by `enqueue`, a funded `pay` with a timeout of 20 s ended as `not_sent`.

**Cause.** Stored payments precede those with a timeout, whenever they arrive, and each unfunded one waits a second for a credit.

**Fix.** A funded payment with a timeout waits for one credit only. It is then stored in front of the payments that have arrived since, and signed next.

**Test.** `funded_payment_with_a_timeout_passes_a_stream_of_unfunded_ones`.

**Cost.** That commit rewrites the stored payments that arrived during the wait. If the network fails just then, the call ends with `timeout` and not with `not_sent`.
