# Two indexer routes ignored unknown parameters

**Found by** a model that reviewed the gateway. `?extra=1` got 200 from the routes for counts and for a sender's sequence.

**Cause.** Their handlers never parsed the query.

**Fix.** Both parse an `EmptyQuery`.

**Tests.** `counts_route_refuses_an_unknown_parameter`, `slot_route_refuses_an_unknown_parameter`.
