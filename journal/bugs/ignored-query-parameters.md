# Five routes ignored an unknown query parameter

**Found by** a model that stressed the gateway, and one that tested the SDKs. `?unknown=1` got a 2xx response from the routes for the network, votes,
both kinds of certificate and signed reads, and an `OPTIONS` response had no `QuorumPay-Protocol` header.

Those handlers had no parameters, and so never parsed the query; they now parse an empty one. The header was added inside the CORS layer, which answers
`OPTIONS` itself; it is now added outside. The gateway's other routes already refused unknown parameters. `/v1/openapi.json` was [corrected later](oversized-request-gets-429.md).

Test: `bad_request_gets_a_problem_that_names_the_cause`. Cost: a client that appends a parameter to defeat caches gets 400, as the documentation always said.
