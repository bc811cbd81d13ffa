# A seizure in a baseline loses its stored quorum

**Found by** a model that tested the [stored quorums](recovery-erased-a-stranded-amount.md).

**Symptom.** A recovery had spread a lock from after a seizure, which the stored quorum excluded. After a configuration with `--discard all --keep`, the stranded amount fell from 130 to 30, and `issuer recover` exited with 4.

**Cause.** Validators drop the bounds of every configuration whose seizures have ended, also for an address that the new baseline seizes.

**Why they cannot simply keep them.** A validator may have missed a configuration that ended the seizure, under which the owner got a certificate. Its bound would hide that transfer, and the treasury would reissue too much.

**Fix.** A configuration with `--discard all` has a `SeizureHistory` with the bounds of its baseline's seizures, as a quorum stored them at the draft. `submit` refuses it if one of those seizures has ended since.

The values are not proven again. That adds no power: the same signatures can end the seizure. If operators approve two such drafts at once, and the first ends the seizure, the second's bound can hide a transfer.
But it proves no more than the seizure's own proof did, and every proof holds only unless a configuration discards the seizure.

**Rejected.** Naming the entries of bounds by id: a recovering validator could not check them without the dropped configuration, and an entry also covers addresses that are not kept.
Storing a new quorum after the installation: a lock that has already spread would be in it.

**Tests.** `KeepBoundInBaseline` has a counterexample in the model. `seizure_in_a_baseline_keeps_only_a_stored_quorum_that_the_configuration_has`, and the end of `stranded_amount_outlasts_a_recovery_that_abstains` on processes.

**Cost.** A new encoding of configurations, and 41 bytes of the baseline's 4 MiB for each kept seizure. Beyond about 57,000, the others lose their bounds as before.
