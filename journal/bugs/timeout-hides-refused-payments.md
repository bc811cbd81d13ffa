# A timeout hid the refusal of an earlier payment

**Found by** a model that reviewed the wallet fixes.

`resume` and `pay` dropped an unfunded row, timed out on the next, and never reported the first. The timeout discarded the results so far.

**First fix.** Both printed the failures after the wallet had closed, through a second handle for each payment. A kill between the commit and the output still
lost the report, and an SDK reported nothing for a payment that no call awaited.

**Fix.** The commit that ends a stored payment also stores its error. The SDKs have `list_failed` and `forget_failed`. The commands print
that list and then forget it, which replaces the second handles.

We rejected forgetting an entry once a call has its result: the core cannot tell whether Python has cancelled that call. Keeping the payment in the
queue would block those behind it.

**Tests.** `refused_payment_is_printed_even_if_a_later_one_times_out`, and the four whose names start with "refusal", for the core, the commands and both SDKs.

**Cost.** The list is read at each opening and held in memory, with up to 1,000,000 entries if a program never forgets any.

The same review found that a failing `pay` prints an earlier payment without a key as final, and leaves it the target of a retry.
The behavior stays and the manual is corrected: a script may discard a failed command's notices, and its retry would then pay twice.
