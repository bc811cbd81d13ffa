# Behind a proxy, one client took all of an indexer's streams

**Found by** a model that tested release 0.5.0.

**Symptom.** With `max_client_connections = 8` and `trusted_proxies`, one client held 40 streams and all 4,000,000 addresses. Another client got 429.

**Cause.** The listener released a forwarded request's client with the head of the response. It forgot that client 2 s later, and the next request got new limits.

**Fix.** A streaming body holds its client and its permit.

**Test.** `forwarded_stream_counts_for_its_client_until_it_ends`.

**Cost.** One allocation for each forwarded stream.
