# A seizure in a baseline loses its stored quorum

**Found by** a model that tested the [stored quorums](recovery-erased-a-stranded-amount.md). It is open.

**Symptom.** A recovery had spread a lock from after a seizure, which the stored quorum excluded. After a configuration with `--discard all --keep`, the stranded amount fell from 130 to 30, and `issuer recover` exited with 4.

**Cause.** Validators drop the bounds of every configuration whose seizures have ended, also for an address that the new baseline seizes.

**Why they cannot simply keep them.** A validator may have missed a configuration that ended the seizure, under which the owner got a certificate. Its bound would hide that transfer, and the treasury would reissue too much.
The new configuration would have to name the bounds that it keeps, which changes its format and needs a rule in the model.

**Test.** `known_issue_seizure_in_a_baseline_loses_its_stored_quorum`.
