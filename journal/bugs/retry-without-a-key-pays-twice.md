# The documented retry of `wallet pay` paid twice

**Found by** a model that tested the wallet: after exit code 6, an equal `pay` without a key made a second payment if `restore` or `receive`
had completed the first, or if its certificate arrived while the command closed. A kill or a failed output did the same.

**Cause.** A retry was matched only against unfinished payments, and being final does not mean that the user knows.

**Fix.** The store lists generated keys, from no later than the payment's own commit. `pay` matches those too, and `resume` prints them. A
key leaves the list after the output that shows it as final. An indeterminate one stays, because a restore can make it final, unless
the retry has `--allow-repeat`. Closing the two reported windows one by one would have left the kill.

The first version listed whole payments. That stored the memo of a payment that was never signed, so it now lists keys.

The same model saw `--memo $EMPTY --idempotency-key=K` take the key for the memo, so that its retry paid again. A memo that is one of the
command's options is now a usage error.

**Test.** `payment_without_a_key_is_retried_until_a_command_has_printed_it`.

**Cost.** Up to two more commits for a payment without a key. A kill after the output and that commit still makes the next `pay` a new payment.
