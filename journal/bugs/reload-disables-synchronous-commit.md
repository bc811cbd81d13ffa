# A reload of PostgreSQL made the wallet service's commits asynchronous

Two models that tested release 0.5.0 found it.

- **How it showed.** An administrator turned `synchronous_commit` off with a reload, and PostgreSQL later crashed. Payments that had been reported as `cancelled` or `failed` were made, and accepted ones were unknown.
- **Cause.** A session got a value of its own only if the server's was `off` when it connected. Otherwise it followed the server.
- **Fix.** Every session sets `on`, or keeps `remote_apply`.
- **Test.** `reload_leaves_commits_synchronous` reads the setting in a trigger of the commit.
- **Cost.** A server with `local` or `remote_write` and a synchronous standby now waits for that standby's flush.

**Rejected.** Pinning whatever value the server has. A session that began under `local` would then ignore a standby that the administrator makes synchronous later.
