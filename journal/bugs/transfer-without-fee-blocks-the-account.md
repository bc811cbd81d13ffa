# A transfer without its opening fee blocked the account

**Found by** a model that tested release 0.5.0. It was a known issue since 0.3.0.

**Symptom.** With a network file whose fee was 0, or a transfer that release 0.2.0 had signed, every later payment waited for the validators' allowance of unpaid openings: up to 11 hours.

**Cause.** The wallet repeated the refused transfer or ballot, and trusted the file for which recipients need a read.

**Fix.** After a refusal for the fee, or two failed first phases, the wallet reads its recipients and uses the fee that validators sign. It revokes the slot of a signed transfer, whose payments then move to the next.
A gateway can invent the refusal, so that happens at most once between two final payments. The first fix allowed it once for each opening, and a model that tested it blocked a wallet with a second rise of the fee (`fee_refusal_cancels_one_slot_before_each_final_payment`).

**Test.** `transfer_signed_without_its_fee_is_replaced_by_one_with_the_fee`, `payment_that_arrives_during_the_first_phase_is_not_proposed_without_its_fee`.

**Cost.** One cancelled slot, or two more preflights after an outage.
