# The wallet service made a payment whose only request got 429

A model that tested release 0.5.0 found it.

- **How it showed.** The reply to a commit was lost while the instance was at `max_active_accounts`. The client got 429, which promises that nothing is stored, and the payment became final.
- **Cause.** The service repeats an attempt that ends as `unavailable`, and any error of the repeat replaced the first. `needs_restore` and `possible_repeat` could do the same.
- **Fix.** After an attempt that may be stored, only the payment itself or an error that excludes it, such as `key_conflict`, is returned. Otherwise the answer stays 503.
- **Test.** `refusal_of_a_repeat_does_not_hide_an_attempt_that_may_be_stored`.
- **Cost.** In that case a refusal arrives with the client's next request, after 10 s.
