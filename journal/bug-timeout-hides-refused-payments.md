# A timeout hid the refusal of an earlier payment

**Found by** a model that reviewed the wallet fixes.

`resume` and `pay` dropped an unfunded row, timed out on the next, and never reported the first. The timeout discarded the results so far.

**Fix.** Both print the failures after the wallet has closed, as the other commands do. It costs a second handle for each payment.
Test: `refused_payment_is_printed_even_if_a_later_one_times_out`.

**Not fixed.** The store keeps no refused payment. So a kill between the commit and the output loses the report, and an SDK reports
nothing for a payment that no call awaits: `known_issue_refusal_of_a_stored_payment_leaves_no_trace`. No fix was attempted.

The same review found that a failing `pay` prints an earlier payment without a key as final, and leaves it the target of a retry.
The behavior stays and the manual is corrected: a script may discard a failed command's notices, and its retry would then pay twice.
