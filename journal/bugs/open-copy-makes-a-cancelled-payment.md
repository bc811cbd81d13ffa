# A running copy of a store makes a payment that the original has cancelled

**Open.** Release 0.5.0 has it too.

**Found by** a model that tested cancellation and expiry on running processes.

**Steps to reproduce.**

1. Copy a wallet directory that holds a stored payment.
2. Start `wallet resume` in the copy, and stall its connection after two responses.
3. Run `wallet cancel` for that payment in the original. It exits with 0, and nothing is paid.
4. Restore the connection. The copy makes the payment in the next slot.

A stall before the copy's first response blocks the payment, as it should. With both commands started within 1.5 s and random delays up to 0.4 s, 54 of 188 races made the cancelled payment.
None made it twice. Python SDK stores did the same in 5 of 5 runs.

**Cause.** `may_be_cancellation_of_copy` requires `CopyCheck::may_precede_opening`. A store that has seen the slot undecided takes a later cancellation for another device's fence or expiry,
and signs its loaded payments again. The earlier tests open the copy only after the original has stopped.

**Suggested fix, not built.** Block loaded payments after any cancellation that this store has not requested, at least if `has_copied_payments()` holds or the store always runs agreement.
That costs a confirmation whenever another device closes a slot while this one holds loaded payments. Until then, stop the copy before cancelling.

**Test.** `known_issue_running_copy_makes_a_cancelled_payment`.
