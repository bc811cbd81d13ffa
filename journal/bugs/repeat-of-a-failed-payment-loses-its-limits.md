# The repeat of a failed payment lost its expiry time and its refund limit

**Symptom.** A model that tested release 0.5.0 passed the items of `list_failed` to `pay`, as their type invites. A payment request that had failed for lack of funds was paid after its
deadline. A failed refund was paid beside a later one, so a customer got 80 back for 40.

**Cause.** A failure stored only the key and the output. Only the call `refund` checked the total, and only it knew the original amount.

**Fix.** A failure keeps its expiry time, as trailing bytes, so that earlier entries still decode. The store keeps the original amount under the refund's memo, and the admission of every
payment checks the total. A refund that failed under release 0.5.0 has no stored amount until the next `refund` of its payment.

**Tests.** `repeat_of_a_failed_payment_expires_at_its_original_time`, `failed_refund_that_is_repeated_as_a_payment_still_counts`, and `test_failed_payment_keeps_its_expiry_time` in Python.

**Cost.** 8 bytes for such a failure, and one entry for each refunded payment. Other payments read nothing more.
