# A cancelled lookup paused a validator's other queries

**Found by** a model that read the [cancellation of deferred requests](long-replies-are-shed.md), and reproduced in virtual time.

**Symptom.** After a cancellation, the gateway sent that validator no query for 5 ms, and then one at a time until it served one.

**Cause.** A cancelled request gets `overloaded`. The driver exempted that response from its backoff for slot queries, but not for lookups.

**Fix.** It is exempt for a lookup while a cancellation is unanswered. Exempting it always would remove the backoff of
direct clients, which validators do reject for load.

**Test.** `rejected_lookup_pauses_other_queries_only_if_it_was_not_cancelled`. **Cost.** None.
