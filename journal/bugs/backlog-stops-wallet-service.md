# One account's backlog stopped the wallet service, across restarts

A model that tested release 0.5.0 found these. The process tests are in `crates/cli/tests/cli/wallet_service/backlogs.rs`.

## The step that ends a backlog

- **How it showed.** 300,000 payments with long keys expired in an outage. Every account then got 503, and each restart failed in the same way.
- **Cause.** A step was one commit of any size. This one exceeded the log's frame of 512 MiB, which counted as a failed write. A refusal for lack of funds, an outdated store and the import of a history are as unbounded.
- **Fix.** A step of over 32,768 rows is written as opaque parts, made binding by one commit of the account's row, and then applied part by part. The next worker completes an interrupted one. A backlog's reads are also queued 8,192 at a time.
- **Tests.** `backlog_counts_after_a_restart_and_ends_in_bounded_commits_across_a_crash`, and those of `large_commit.rs`.
- **Cost.** Such a step is written twice. An instance of release 0.5.0 refuses the account until its parts are applied.

**Rejected.** Ending a few thousand payments in each step of the wallet. Every rule that ends payments would need a stored intermediate state, and each new rule could bring the bug back.

## The others

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A restart lifted the limit of 500,000 pending payments | Only a request took a permit | Each worker counts its queue | The first test above |
| Under overload, a dead instance's payments waited behind newer ones for over a minute | The scan gave up at its first full semaphore, and began again | It waits for permits, and so precedes requests | `stored_payments_precede_new_requests_at_the_limit_of_active_accounts` |
| Two `blocked` payments could never be confirmed in separate requests | The wallet keeps confirmations in memory, and a blocked one is closed after each step | The payment's record keeps it. An account with missing transfers reads its queue's records at each opening. Reading them only for a confirmation missed the cancellation of the last unconfirmed payment | `blocked_payments_are_made_after_separate_confirmations` |
| Cancelling one payment near the front of 450,000 took 12 s, and delayed other accounts as long | The wallet renumbered every later payment | An ended payment leaves a gap, and the store counts them. The queue is renumbered once it has as many gaps as payments. The same cancellation took 0.21 s. It still scans the queue in memory | `crates/wallet/tests/machine/queue_gaps.rs` |
| One failed write stopped the embedded store until a restart. That was a known issue | Its outcome is unknown until a replay | The store is opened again once the disk takes a file. Commits then check their account's version, since the replay may have completed the failed one | `store_is_reopened_after_a_failed_write_and_refuses_an_outdated_version` |

A damaged row also failed every read of its group, and now fails only its own.

**Not fixed.** A damaged block of a table still stops the store at the compaction that reads it. The tables are a library's files, and have no parity.
