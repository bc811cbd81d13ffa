# A signed sequence went back, and a returning log lacked acknowledged certificates

**Found by** the promise checker and the simulator, whose checks were then relaxed, and again by a model that tested history.

**The sequence.** The only validator with an equivocator's certificate lost its disk. It had signed the sequence 1, and then signed 0: a proof of
equivocation ended the withholding of an inherited lock, because a real split is never applied. Now only applying the slot ends it. The validator cannot tell
the two cases apart, because f liars can make a certified transfer look like a split. The promise checker has lost its exemption for equivocators.

Test: `equivocators_sequence_does_not_decrease_with_the_only_disk_that_has_its_certificate`.

Cost: a recovered validator withholds every account that was frozen at the time, for good. Once more than f do so or are down, its balance cannot be read, except
from an audit or a checkpoint. [Partial reads](withheld-account-fails-reads.md) keep that from affecting other accounts and its payers, but a wallet of
0.3.0 cannot pay such an account.

No rule of recovery avoids that. `known_issue_recovered_validator_withholds_a_frozen_account` gives the validator the same reports as the test above. More reports do not help:
of two halves of 40 validators, either is a quorum together with 13 liars of the other.

**The certificates.** A recovering validator acknowledged certificates, and a log that returned replaced them. It now takes certificates only from its own
relay, which notices the other archive and fetches them again.

Test: `recovery_acknowledges_no_certificate_that_a_returning_log_lacks`. Cost: during a recovery, live certificates arrive through the relay too.
