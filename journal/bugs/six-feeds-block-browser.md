# Six feeds blocked their indexer for a whole browser

**Symptom.** A model that tested release 0.5.0 opened a feed in each of six tabs. In another tab, a history, a feed and a payment that needed the indexer all failed.

**Cause.** The servers speak HTTP/1.1, for which Chromium opens six connections to a host, and each feed held one for good.

**Fix.** Each stream holds a shared Web Lock, by which the tabs of an origin count them. From six, each ends its stream after an event, at least 1 s after its first, and the core reconnects to the same indexer.
HTTP/2 would remove the limit, but browsers use it only with TLS, and the listener's limits on memory and on clients count one request for each connection.

**Test.** `feeds of several tabs leave connections for other requests`, in TypeScript.

**Cost.** From six feeds, each makes a handshake and signs a query about every 2 s, and another request waits up to 2 s for every six feeds. Feeds of other origins are not counted.
