# A stopping service instance answered after it had released its leases

**Found by** a model that tested the detection of rollbacks. An instance got SIGTERM, and reported a payment as `failed` while it drained its requests. An asynchronous standby had the release
of the leases but not that commit. After its promotion no rollback was detected, and the payment was made. Conversely, a lookup in that second undid the release's mark, so a lossless promotion counted as a rollback.

**Cause.** The release tells later instances that a history with it has all commits of this one, but it came first.

**Fix.** The instance drains its requests and stops its workers, and then releases the leases. Three reproductions with real processes and a promoted standby pass. `stopping_instance_releases_its_leases_after_its_last_answer` completes a request once the leases are gone, and requires that it is neither answered nor stored.

**Cost.** With an open request, the handover starts up to 1 s later.
