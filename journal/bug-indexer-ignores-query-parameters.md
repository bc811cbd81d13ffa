# Two indexer routes ignored unknown parameters

**Found by** a model that reviewed the gateway. `?extra=1` got 200 from the routes for counts and for a sender's sequence.

**Cause.** Their handlers never parsed the query.

**Fix.** `read_counts` parses an `EmptyQuery`. `find_by_slot` still needs that change.

**Tests.** `counts_route_refuses_an_unknown_parameter`, `known_issue_slot_route_ignores_an_unknown_parameter`.
