# A command forgot refusals that it had not printed

**Found by** a model that reviewed the wallet's list of failed payments. After 50 rows of an interrupted payroll were refused, `wallet resume` printed 20, and no later command listed the rest.

**Cause.** The output had a limit of 20 payments, but the command removed every failure from the store.

**Fix.** The limit applies only to final payments. Test: `every_refusal_is_printed`.

**Cost.** Two lines on stderr for each refused payment.
