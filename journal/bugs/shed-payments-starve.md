# Shed payments starved

**Found by** a model that ran release 0.5.0 at full size. A backlog of 5 s made some payments wait for 37 s.

**Cause.** New operations passed shed ones, at the client and at the gateway, and an account's waiting payments each crossed the whole backlog.

**Fix.** The gateway remembers first arrivals, and serves a connection's lowest tag first. [The design](../arrival-order.md) has the options, the measurements and the costs.

**Tests.** `backlog_of_a_burst_drains_in_the_order_of_arrival`, `slowest_wallet_waits_one_attempt_longer_than_in_the_order_of_arrival`,
`faster_resends_gain_at_most_the_backoff_of_the_others` and `retry_and_next_transfer_of_a_shed_payment_precede_later_payments`.
