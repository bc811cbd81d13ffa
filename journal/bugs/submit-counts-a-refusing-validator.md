# `committee submit` counted a validator that refuses every vote

**Found by** a model that tested key changes.

**Symptom.** With one of four validators refusing, the command submitted another seat's change, which stops payments.

**Cause.** It trusted each validator's own status. Only `status` asked the gateways.

**Fix.** It asks them too. They know only while they have traffic, and `--force` overrides them. **Test:** `submit_does_not_count_a_validator_that_refuses_every_vote`.
