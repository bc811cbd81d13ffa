# A retry used up the payments' batching interval

**Found** by a model that traced a [gateway's stages](../gateway-threads.md). Once restricted transfers waited in the driver for the next batch, the p99 from a payment's arrival to its batch rose from 15 to 24 ms.

**Cause.** The engine reads the clock for its admission, and again for the poll. If the tick lay between them, no payment was admitted and no batch was held. Any waiting retry then left as a batch of its own, and the payments waited
for another interval. Release 0.5.0 has the same race with retries and corrected preflights.

**Fix.** Each poll decides whether a batch is held: while its class is being verified, or is due for admission.

**Test.** `retry_does_not_use_up_the_interval_if_it_ends_between_an_admission_and_a_poll` in `crates/gateway/tests/machine/verification.rs` fails without it. On running processes, that p99 was 14 to 17 ms again.

**Cost.** Two more computations of an admission time in each poll.
