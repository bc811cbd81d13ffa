# The wallet service did not fail over, exhausted PostgreSQL's connections, and kept leases locked

Three models that tested release 0.5.0 found these. The fault tests had only killed and paused one server. One function now opens every session, and [its assumptions](../library-assumptions.md#postgresql-and-tokio-postgres) are listed.
The tests are in `crates/cli/tests/cli/wallet_service/database.rs`.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| With a silent first host, every payment got 503, and no instance could start | One timeout for all hosts, always tried from the first | A timeout for each address, starting at the last that worked | `silent_first_host_is_skipped` |
| Behind a lock or an absent standby, each instance left 4 more sessions every 10 s | A waiting session does not notice its closed socket | `lock_timeout`, and the server's own count of the instance's sessions | `commits_that_await_a_standby_stay_within_the_session_limit_and_block_no_read` |
| After a failover without a reset, payments failed for 60 s | Each half-open session cost a timeout | One timeout retires all sessions | `one_timeout_replaces_every_silent_session` |
| A lost instance's accounts had no owner for hours | It was cut off before `Sync`, with its leases locked | Renewals end such a session | `leases_are_taken_from_the_open_transaction_of_a_lost_instance` |
| Two ready instances refused half of the payments | Both had one URL, so each forwarded to itself | One instance of each URL gets partitions, and the others are not ready | `instance_is_not_ready_while_commits_fail_or_another_has_its_url` |
| After a failover to a server whose clock was 60 s behind, a lost instance kept its leases for 60 s | Its expiry was in the future | Each renewal shortens such an expiry | The same |
| One Cyrillic key failed 20 other payments | The database was LATIN1 | Such a database is refused | `database_that_cannot_store_every_key_is_refused` |
| `sslmode=verify-full` was an invalid option | The driver lacks it | It means `require`, which verifies here. `sslrootcert` names its replacement | `verifying_modes_of_libpq_require_tls` |

**Cost.** An instance opens one session at a time, with three more round trips. A renewal has two more statements. A database in another encoding must be converted.

**Rejected.** Cancelling a timed-out statement, which makes an unreplicated commit visible. Counting it in the client until it ends, which a half-open session never does. `statement_timeout`, with which a slow commit never completes.
