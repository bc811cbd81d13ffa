# Failing webhooks blocked the others

**Found by** a model that tested release 0.5.0.

| symptom | cause | fix |
| --- | --- | --- |
| After 255,000 payments that the endpoint answered with 404, no order was ever delivered | Rejected messages counted toward the limit at which the feed waits | Only messages count that the endpoint has had no chance to answer |
| 1,500 payments that crashed the handler delayed an order by 95 s | Each closed connection paused the endpoint for 1 s, and the queue was in the order of arrival | Only a failed connection, 429, 503 or `Retry-After` pauses. First attempts alternate with retries, and the newest follows a failure |
| 20,000 addresses were refused, of a documented 100,000 | A configuration file had at most 1 MiB | That of webhooks may have 16 MiB |

A table of dead letters would have needed a command to replay it, and would end the promise of a retry without a limit.

**Tests.** Those of `crates/webhooks/src/schedule.rs`, and `configuration_holds_100000_addresses`.

**Cost.** Only the disk bounds the rejected messages, and each restart admits another 250,000 unanswered ones.
