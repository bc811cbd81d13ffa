# A withheld payer's earlier payments could never be received

**Found by** a model that reviewed [the withholding of equivocators' accounts](signed-sequence-went-back.md), on real processes. No release had it.

**How it showed.** A payer paid a shop, and later froze its account. After f + 1 validators had recovered, `wallet receive` of each earlier payment timed out.
The certificates stayed stored, delayed each of the shop's payments, and at 64 kept out those of honest payers.

**Cause.** A delivery ends with q signed sequences of the payer, and that read was rejected for good.

**Fix.** The marker of a withheld account carries its sequence. That is withheld only because it may be too low, and a delivery needs only a lower bound.
Deliveries use a partial read: in the wallet's core, and in the SDKs' `submit_certificate`. A gateway of any release forwards the nonce that selects it.

**Also looked at.** The other signed reads need a balance or an exact sequence, and still fail for such an account.

**Test.** `earlier_payment_of_a_payer_that_f_plus_1_validators_withhold_is_acknowledged`. The simulator checks the lower bound.

**Cost.** A delivery's nonce has 88 random bits instead of 128. A wallet of 0.3.0 still cannot finish such a delivery.
