# The wallet service was ready while its store failed

Two models that tested release 0.5.0 found it.

- **How it showed.** `/ready` stayed 200 while PostgreSQL could extend no table, and while the embedded store's disk hung. In the second case, the creation of an account got no response.
- **Cause.** Only the renewal of the leases set the readiness. It needs no new page, and had no timeout with the embedded store.
- **Fix.** A failed group of commits ends the readiness until one succeeds. That lasts at most 15 s without further commits, since a load balancer then sends none. Every call of the embedded store
  has the timeout of 10 s, except a commit, whose request has its own.
- **Tests.** `instance_is_not_ready_while_commits_fail_or_another_has_its_url` and `hung_writer_fails_the_renewal_and_the_creation_of_accounts`.
- **Cost.** An idle instance whose commits would fail is ready until it tries one.
