# On a recovered store, the wallet service made ended payments and dropped accepted ones

It was a known issue, and a model that tested release 0.5.0 reproduced it with both stores.

- **How it showed.** After the recovery of a backup, payments that had been reported as `cancelled` or `failed` became final, at the start or on a repeat. An accepted payment got 404, and nothing reported a loss.
  A pending payment of an account that had paid since stayed `indeterminate` for good.
- **Cause.** Nothing outside the store knew how far it had got. The network shows only transfers, and these outcomes leave none.
- **Fix.** Each writer increments a counter with every group of commits, and syncs the value to a file of its own before the group is answered. A counter below its file makes the instance record a rollback in the store.
  On PostgreSQL the commit itself checks the counter and the last rollback, so a failover under a running instance is covered. An account's next worker frees the keys of its unsigned payments as `indeterminate`,
  and unknown keys are refused until `POST /v1/restore` or the account's own restore.
- **Tests.** `crates/cli/tests/cli/wallet_service/rollback.rs`.
- **Cost.** One `fdatasync` and one row for each group of commits, a writable directory, one setting and one route.

| question | choice | alternatives |
| --- | --- | --- |
| What is counted | Each writer's groups | With one counter for a partition, its next owner can count past the loss. One for the store makes all writers wait for a row's lock. A position of the WAL grows again by itself. |
| An instance dies with the primary | Its counter names the database's history (system, timeline and table). After a change, commits wait until its owner has compared it, or else a rollback is recorded. With a synchronous standby it names none. | Treating each new timeline as a loss would stop the service at every switchover. Ignoring it lets a survivor make what the dead instance has cancelled. |
| An instance without watermarks | Ordinary on PostgreSQL, where instances come and go. A rollback on the embedded store. | |
| Readiness after a rollback | Ready, with an alert | A load balancer would also stop the lookups and the restore. |

**What remains.** A snapshot that includes the watermarks is a consistent earlier state, which nothing on that machine can recognize. Payments of a reserved account could put the counter in the network, but need funds, and a round trip before each answer.
After the restore, a lost key is unknown, so its repeat is a new payment.
