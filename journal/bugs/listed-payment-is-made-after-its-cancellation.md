# `enqueue(list_unfinished())` made a cancelled payment

**Found by** a model that tested the SDKs.

**Symptom.** A cancellation gave `unavailable` during an outage. At its next start, the application listed the unfinished payments, and enqueued them 0.2 s later to get their futures. The cancelled one was made, in 2 of 2 runs.

**Cause.** The list has the payments that are being cancelled. The cancellation ended between the two calls and freed the key, so the repeat was a new request.

| option | why not |
| --- | --- |
| Omit such payments from the list | A signed one can still become final, and the application needs that result |
| Refuse the key until the next opening | An order could not be placed again |

**Fix.** The wallet remembers the keys that it has listed during their cancellation. The first repeat of one gets the cancellation's result, as it would have before the end. A `cancel_payments` that returns the result, or `confirm_repeats`, frees the key at once.

**Tests.** `listed_payment_is_not_made_if_its_cancellation_ends_before_the_repeat` and `listed_key_is_free_once_a_call_has_reported_its_cancellation`.

**Cost.** An application that lists such a payment, and later uses its key for a new request, gets `cancelled` once.

**Wrong first version.** The wallet's own completion of a cancellation also forgot the key, so a reopened owner still paid. The rerun on processes showed that, and the first test now has the case.
