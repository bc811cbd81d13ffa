# On a recovered store, the wallet service made ended payments and dropped accepted ones

It was a known issue, and a model that tested release 0.5.0 reproduced it with both stores.

- **How it showed.** After the recovery of a backup, payments that had been reported as `cancelled` or `failed` became final, at the start or on a repeat. An accepted payment got 404, and nothing reported a loss.
  A pending payment of an account that had paid since stayed `indeterminate` for good.
- **Cause.** Nothing outside the store knew how far it had got. The network shows only transfers, and these outcomes leave none.
- **Fix.** Each writer increments a counter with every group of commits, and syncs the value to a file of its own before the group is answered. A counter below its file makes the instance record a rollback in the store.
  On PostgreSQL the commit itself checks the counter and the last rollback, so a failover under a running instance is covered. An account's next worker frees the keys of its unsigned payments as `indeterminate`,
  and unknown keys are refused until `POST /v1/restore` or the account's own restore.
- **Tests.** `crates/cli/tests/cli/wallet_service/rollback.rs`.
- **Cost.** One `fdatasync` and one row for each group of commits, the same for each renewal, a writable directory, one setting and one route.

The table has the median time in ms until a request is accepted, with one client, one account and no network, in three alternating runs. The machine had a load average of 75, and the new
binary was a development build, so the differences are rough. The peak rate was not measured again.

| store | payments | release 0.5.0 | with the counters |
| --- | --- | --- | --- |
| Embedded | 1 | 3.0, 7.3, 9.4 | 8.9, 9.1, 12.6 |
| Embedded | 1,000 | 48, 51, 43 | 51, 60, 72 |
| PostgreSQL | 1 | 4.0, 4.0, 4.0 | 8.1, 8.5, 9.6 |
| PostgreSQL | 1,000 | 80, 87, 88 | 90, 114, 109 |

| question | choice | alternatives |
| --- | --- | --- |
| What is counted | Each writer's groups | With one counter for a partition, its next owner can count past the loss. One for the store makes all writers wait for a row's lock. A position of the WAL grows again by itself. |
| An instance dies with the primary | Its counter names the database's history (system, timeline and table). After a change, commits wait until its owner has compared it, or else a rollback is recorded. With a synchronous standby, any instance that still has its own last renewal vouches for it. | Treating each new timeline as a loss would stop the service at every switchover. Ignoring it lets a survivor make what the dead instance has cancelled. |
| An instance without watermarks | Ordinary on PostgreSQL, where instances come and go. A rollback on the embedded store. | |
| Readiness after a rollback | Ready, with an alert | A load balancer would also stop the lookups and the restore. |

**Wrong guesses.** A model that tested the first version found these gaps.

| gap | fix |
| --- | --- |
| A synchronous standby was taken to exclude a loss, but such a server has backups too. An idle instance started first, and made a failed payment | Renewals are counted, so every instance that ran after the backup notices it. Counters always name their history |
| Only commits waited for the verification, so a lookup gave 404 for a final payment | Every answer without a commit runs the same check, except that of a final payment |
| An instance that returned after the restore recorded a second rollback | A watermark has its time, and a later rollback covers it |
| A payment that the backup was cancelling was left to the wallet, which abandoned it for good once the account proved to be outdated | It is released too, and its cancellation is kept for its repeat. Cancelling an `indeterminate` payment is such a repeat. That missed a signed one, which the wallet still abandons: the service ends it once the imported history lacks it |
| A watermark followed a counter that the primary showed without its standby, so a synchronous failover looked like a loss | The statement that reads the counters also writes one, and so waits for the standby |
| The systemd unit did not wait for a volume at `watermark_directory`, and a start without those files is a rollback. A later model found this by reading | `RequiresMountsFor` names it, which `unit_of_each_history_store_waits_for_its_volume` checks |
| The runbook offered the return to the newer store instead of a restore, but that store lacks the commit that has recorded the rollback | The runbook requires the restore in both cases |

The restore of an account also asks the validators for its last transfer now, as a wallet does. Without an indexer, a backup that was one transfer behind had left every new payment at `possible_repeat`.

**What remains.** A snapshot that includes the watermarks is a consistent earlier state, which nothing on that machine can recognize. Payments of a reserved account could put the counter in the network, but need funds, and a round trip before each answer.
After the restore, a lost key is unknown, so its repeat is a new payment.
