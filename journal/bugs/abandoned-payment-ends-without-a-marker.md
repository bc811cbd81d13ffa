# The wallet service ended an abandoned payment without evidence

**Found by** a model that read [the end of abandoned payments](abandoned-service-payment-stays-indeterminate.md), which caused it. Both cases were then shown on running processes. No release has them.

| symptom | cause |
| --- | --- |
| An earlier backup answered `cancelled`. A later backup was then recovered, and made the payment | The service changed only its record. The lost part had signed the payment again for the account's open slot, and nothing closed that |
| A repeat with `confirm_repeat` answered `cancelled` for a payment that the imported history had | The service used the check for repeats as its proof of absence, and a confirmation skips that check |

**Fix.** `WalletMachine::cancel_abandoned_payment` compares the payment with the history whatever is confirmed, returns it to the queue, and cancels it like any other.
It always closes a slot, because the restored store has a new device number, and the later backup would take its transfers for another device's.

**Tests.** `later_backup_makes_no_payment_that_an_earlier_one_has_cancelled` and `confirmed_repeat_of_a_payment_that_the_lost_part_has_made_is_not_cancelled`.

**Cost.** Such a repeat is `pending` for five round trips, and uses a sequence number.
