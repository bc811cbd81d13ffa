# Webhooks skipped payments at a first start, for an added address, and after a lost directory

**Found by** a model that tested release 0.5.0. The lost directory was a known issue.

**Symptom.** With `start = "latest"`, the process was ready before any indexer had answered, and never delivered the payments of that time. A lost `data_directory` applied `latest` again. A deposit to an address that was added
3 s later got no webhook, even with `oldest`.

**Cause.** The outbox had one cursor, and recorded neither the addresses that it covered nor whether it had ever existed.

**Fix.** Only `webhooks init` skips payments. Without it, `latest` is accepted only if no address has a credit, which is checked after the cursor is read, so a new shop needs no new step. The process is ready once that cursor is stored.
The outbox lists its complete addresses, and the history of each other one is read beside the feed.

| option | why not |
| --- | --- |
| A second stream from `oldest` for the added addresses | No event says that a stream has reached the end: `is_current` describes the indexer. Over 16 addresses also scan the whole log |
| A marker outside `data_directory` | It is lost with the machine |
| `init` for every endpoint | `oldest` skips nothing, so that would break programs for no gain |

**Tests.** `only_init_skips_payments`, `added_address_gets_its_payments_since_the_start_of_the_endpoint`.

**Cost.** Two requests to each indexer for each added address, and its history if it has a credit. With one payment each, 1 added address took 0.05 s from the start, and 3,000 took 8.1 s (one run each, a development build, 4 validators on 4 busy cores).
An outbox of 0.5.0 takes the addresses of its first start as complete.
