# Outages and repairs fired no alert, and a standby fired a false one

**Found by** a model that tested the operator's tools with a real Prometheus.

| symptom | cause | fix |
| --- | --- | --- |
| No alert for an indexer without sources, or for a validator whose disk hung, also during its start | No rule read readiness, and `active` was absent until the state had loaded | Every process exports `quorumpay_ready` at each scrape, and `QuorumPayNotReady` reads it. `active` starts at 0 |
| `QuorumPayValidatorRecovered` an hour after a standby without a recovery | The standby exported incarnation 0 | It exports only its phase |
| No alert for a repair during the start, or for a recovery before the first scrape | The repair was not counted, and `delta` and `increase` need an earlier sample | Both events export their time |

**Tests.** `standby_recovery_and_repair_show_without_an_earlier_scrape`, and three cases in `deploy/prometheus/alerts.test.yml`.

**Cost.** Operators must install the new rules. A fault that has its own alert now fires two.
