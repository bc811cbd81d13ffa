# An account's previous owner acknowledged a cancellation without storing it

A model that tested release 0.5.0 found it.

- **How it showed.** Within a second of a new instance's start, a payment went through the new instance and its cancellation through the old one. Both got 202, and the payment was made.
- **Cause.** The old worker had its own queue and the new owner's entries, from which the wallet concluded that the payment was signed. The step changed nothing, so it skipped the commit, which was the only fence.
  An earlier fix had repaired one symptom of this, the status of a repeat.
- **Fix.** A step that answers without a commit reads the account's version last, and fails if it has changed. The request is then repeated with a fresh worker, or at the owner. The earlier repair is deleted.
- **Test.** `previous_owner_stores_the_cancellation_of_a_payment_that_it_has_not_queued`.
- **Cost.** One read of the account's row for each step of repeats or refusals, instead of one read of each repeated pending payment.

**Rejected.** An empty commit for each such step. It would rewrite the pending transfer for each poll, and fail repeats while only writes fail.
