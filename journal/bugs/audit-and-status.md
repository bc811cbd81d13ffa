# One validator could hang `audit`, and proven double votes failed nothing

**Found by** a model that checked every promise, and from a documented limit.

- A validator that sent keepalives and never answered `Authorize` kept `audit` and `checkpoint export` running without end. That request now has the
  handshake's timeout, for every delegate. Each other request of these commands had a timeout, but a scan could have 2^18 slow pages. Once all but f
  scans have ended, the others now get ten times as long, plus 10 s. The listing of differences has a like limit. A first version timed it from the faster of its two validators, and a review hung it with two liars.
- `status` and `audit` exited with 0 whatever the evidence of double signing. They now exit with 4 if more than f validators have voted twice. Fewer
  still only get a line: evidence never expires, and the network tolerates them.
- With no validator running, `audit --json` had the verdict `passed`, beside exit code 1. It is now `inconclusive`.

Two related limits have no fix. `status` cannot tell whether a validator that calls itself active would vote, since a liar can answer a probe and refuse the next payment ([gateways can](status-counts-a-refusing-validator.md)).
And validators have no common state under traffic, so `audit` says `inconclusive`; certified checkpoints are the comparison for that case.

**Tests:** `crates/cli/tests/cli/audit.rs`. **Cost:** a very slow honest validator is reported as not audited.
