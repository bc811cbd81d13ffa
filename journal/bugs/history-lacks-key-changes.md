# `bench check` failed every history with a key change

**Found by** a model that tested the benchmark with a `replace_key` fault. Release 0.5.0 has it too.

**Symptom.** Four checks reported false violations, and two others covered only 27,626 of 167,115 transfers.

**Cause.** The checker built the committee from the network file of the run's start.

**Fix.** Each shard ends its history with the key changes that it knows, and the checker verifies and adds them. Earlier histories still open.

**Test.** `history_has_the_keys_that_sign_after_a_key_change`.
