# Responses beyond a validator's budget were requested again, and filled the window of queries

Found by a model that tested the [budget of long responses](message-costs-more-than-its-bytes.md), which caused it. No release has it.

**Symptom.** One client queried 60 slots per second that hold the largest transfers, on a new connection twice per second. Of another address's 100 slot queries, 21 were answered,
and 35 of its 100 signed reads. Release 0.5.0 answered all, but delayed them and every payment by 1.5 s or more.

**Cause.** The honest validators' responses exceeded their budgets, and counted as `overloaded`. So each query asked again for 2 s, which downloaded the same bytes, and held its room in the class's window.
Bytes that were not decoded did not count against the client either.

**Fix.** A query is shed once the responses of f + 1 validators are dropped, and the shortest of them counts as its unproductive work. Byzantine validators alone can neither end a query nor inflate that charge.
In two runs, 92 and 95 of each kind were then answered.

**Test.** `queries_beyond_the_budget_of_long_responses_are_shed_without_retries`.

**Left.** One burst of 120 such queries still had 12 slot queries of another address get `no_quorum`, against 16 before.
