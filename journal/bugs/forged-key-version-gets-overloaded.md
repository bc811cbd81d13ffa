# A forged certificate got `overloaded` for ever

Found by a model that tested release 0.5.0.

**Symptom.** A certificate whose vote names a key version that never existed got status 429 from an idle gateway, in 30 of 30 attempts, so clients kept resending it.

**Cause.** A restarted gateway [may lack a real key change](unknown-key-looks-like-a-forgery.md), so every unknown key gave `overloaded`. Nothing connected the next fetch to that answer.

**Fix.** The driver asks every validator for its key changes, and waits up to 1 s for those beyond a quorum. If none has the key, the certificate is invalid.
Remembering the verdict for a key was rejected: an attacker could have it stored just before that key becomes real.

**Tests.** `certificate_with_a_key_that_no_validator_knows_is_invalid`. `certificate_with_an_unknown_key_is_not_called_invalid` now also runs that query.

**Cost.** One query to each validator for each such certificate. Two are open at a time, and further certificates with unknown keys get `overloaded`.
