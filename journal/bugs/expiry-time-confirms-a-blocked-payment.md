# An expiry time made a blocked payment of the wallet service

**Found by** a model that tested the wallet service's rollbacks. No release has the block.

**Symptom.** A recovered backup held a payment as `blocked`, because the lost part had cancelled it. A request that only added `expires_at` made it, without `confirm_repeat`.

**Cause.** The service passes a repeat to the wallet only if its expiry time has changed, and the wallet takes the repeat of such a payment for a new request.
Where it did not, as after `list_unfinished` in an SDK, it dropped the new expiry time.

**Fix.** The service's wallets always need a confirmation, and a blocked payment stores its expiry time. At that time it returns to the queue and expires. Before, it stayed `blocked` until the user acted.

A second model found that the service closed such an account with its timer, so the payment stayed `pending` until the next request. The account now stays active until that time.

**Tests.** `blocked_payment_expires_without_a_further_request`, `expiry_time_does_not_confirm_a_blocked_payment`, `blocked_payment_keeps_the_expiry_time_of_a_repeat` and `blocked_payment_expires_without_a_confirmation`. **Cost.** None.
