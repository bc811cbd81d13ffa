# A certificate confirms a guess of its neighbor in the batch

**Open.** It came with [the key tag](two-devices-pay-one-key.md), which left a single payment's nonce no random bits. Nothing is lost or paid wrongly.

**Symptom.** A certificate has a hash of the neighboring transfer. Whoever guesses its sender, sequence, recipient, amount and memo confirms that with 2^16 ids, or with one if the guess includes the idempotency key.

| attempt in today's format | result |
| --- | --- |
| Key the tag with a secret of the account | The key no longer helps, but all 2^16 ids took 15 to 24 ms. A device of 0.5.0, or a signer with randomized signatures, would no longer recognize a repeat |
| Drop the tag, as 0.4.0 did | 2^32 ids are about 20 minutes at that rate, and two devices pay one key twice again |
| Add a second output to the sender, so that the transfer has a seed with 64 random bits | It hides the guess. A signed payment grows from 138 to 184 bytes, and 2^16 ids took 85 to 89 ms, which every validator and gateway would pay. Each payment also needs a spare unit, and shows a credit in its payer's history and webhooks |
| Let the gateway salt the leaves | Validators build the tree themselves, so every verifier would change |

The times are of three runs on one core, with the test profile and a machine load of 82.

So only the second output works, and it changes what every payer sees. A transfer kind with a longer nonce has neither cost, but no payee of 0.5.0 verifies it.
Until then, random characters in the memo hide a payment.

**Test.** `known_issue_certificate_confirms_a_guess_of_another_transfer`.
