# With a short lease, the wallet service took a lossless promotion for a rollback

A model found it while it tested the detection of rollbacks. No release had it.

- **How it showed.** Two instances had `lease_timeout_ms = 1000`, and the sessions of one became half-open at a promotion that lost nothing. Every new key then got `needs_restore`.
- **Cause.** The other instance waited 6 lease timeouts for the verification, but a half-open session is replaced only after 10 s, whatever the lease timeout is.
- **Fix.** The wait is 20 s and 2 lease timeouts, which is still 30 s by default.
- **Test.** `config::tests::verification_outlasts_a_statement_and_a_reconnection_with_a_short_lease`.
- **Cost.** With a lease timeout under 5 s, a real rollback that needs this wait is recorded up to 20 s later.
