# The wallet service reported a paid payment of a 0.5.0 store as `cancelled`

**Found by** a model that tested [the end of abandoned payments](abandoned-service-payment-stays-indeterminate.md), which caused it. No release has it.

**Symptom.** Release 0.5.0 recovered a backup with a signed payment that had since been paid, and restored the account with `accept_missing_history`.
After the upgrade and a move to a host without the watermarks, a repeat answered `cancelled`. The documented next step, a new key, pays twice.

**Cause.** The service took the absence of its flag for forgotten transfers as proof of a complete history. Release 0.5.0 forgot transfers without that flag.

**Fix.** The flag is inverted: an account gets it at its creation, and loses it when it accepts missing transfers. Only an account with the flag ends an abandoned payment.

**Tests.** `history_is_tracked_only_while_the_stored_state_records_that` checks that a state without the entry is not trusted. `signed_payment_that_has_expired_in_the_lost_part_ends_as_expired` checks that a new account has it.

**Cost.** An abandoned payment of an account that 0.5.0 has created stays `indeterminate`, as on that release.

## An instance of 0.5.0 beside upgraded ones

Such an instance shares the PostgreSQL store, and keeps the flag when it accepts missing transfers. On processes, the paid payment was then `cancelled` again. So the flag now holds the next sequence and the number of missing transfers at the last commit of this release.
An account that is opened with other values loses it. Transfers go missing only when the sequence rises, and an acceptance resets their number, so one of the two differs.

The test is `history_that_release_0_5_has_changed_is_not_tracked`. The cost is 16 bytes in each account's state. An account that an instance of 0.5.0 has paid from counts as one of that release.
