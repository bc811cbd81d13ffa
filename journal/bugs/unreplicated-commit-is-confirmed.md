# The wallet service confirmed a commit that its synchronous standby lacked

A model that tested release 0.5.0 found it.

- **How it showed.** A commit waited for the standby, and the primary restarted. The service's own repeat then answered 202. After a failover the payment was unknown, or one with an acknowledged cancellation was made.
- **Cause.** The service took what it read for durable. PostgreSQL shows such a commit after a restart, or once its session is ended. A cancelled wait even returns success, with a warning.
- **Fix.** A step that answers or first acts without a commit, a lookup of a payment that is not final, and a creation of accounts each end with a transaction that locks a row. Its commit waits until the standby has the whole log.
  It fails if the database has failed over since the read. The warning fails its statement.
- **Test.** `commit_that_is_visible_without_its_standby_is_not_confirmed`.
- **Cost.** One more statement, which concurrent requests share. It writes only if `synchronous_standby_names` is set. Those lookups get 503 while no synchronous standby answers.

**Rejected.** One such transaction for each new session. It covers a restart, but not the end of another instance's session.
