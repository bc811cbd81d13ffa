# The proof of an expiry disclosed a payroll

**Symptom.** A model that tested release 0.5.0 let a second device pay a payroll in the slot of a proposed payment, which then expired. Its proof, which a customer hands to the merchant, was the payroll's whole
certificate. `certificate verify` accepted it, and printed every row.

**Cause.** The wallet kept whichever certificate had closed the slot.

**Fix.** Only a cancellation is a proof. That also applies when the wallet reads an expiry that 0.5.0 has stored. A certificate without its outputs was the other option, but it needs a new file format, and would not
show the payee that its payment is not among them.

**Test.** `transfer_of_another_device_is_no_proof_of_an_expiry`.

**Cost.** Such an expiry has no proof, like that of an unsigned payment.
