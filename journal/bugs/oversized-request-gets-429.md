# A request that could never succeed got 429, and one route had no limit

**Found by** a model that tested the SDKs, as leads.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| A bulk request of `max_client_rate` + 1 transfers got 429, so a client repeated it | A request is charged in two steps, and only the second was compared with the burst | Their sum is, and gives 413. Signed reads and the indexer's lookups had the same mistake | `request_that_exceeds_the_burst_by_one_operation_is_too_large` |
| `/v1/openapi.json` had no rate limit, and ignored unknown parameters | It had no handler | It has the checks of the other routes | `openapi_document_counts_against_the_rate_limit`, `bad_request_gets_a_problem_that_names_the_cause` |

**Cost.** A tool that appends a parameter to that URL gets 400.
