# An upgrade ended the withholding of inherited locks

**Found by** the model that [stored that flag](withheld-account-fails-reads.md).

**Symptom.** A validator that had recovered under 0.3.0 served such an account after its upgrade, so a signed sequence could go back.

**Cause.** That release set the flags at each start, and its snapshot looked like one without withheld accounts.

**Fix.** A new item marks the snapshots that list them. Without it, a validator that has ever recovered withholds every lock of its snapshot.

**Test.** `recovered_validator_withholds_the_locks_of_an_earlier_releases_snapshot`, on the directories of each release.

**Cost.** One byte in each snapshot.

## The fix withheld accounts that were frozen after the recovery

**Found by** a model that reviewed the storage. After f + 1 validators had ever recovered, an upgrade made the read of any frozen account give 504, and a payroll of 0.3.0 with that recipient fail.

**Cause.** Every lock of the snapshot was flagged, although 0.3.0 had already served the accounts with an equivocation proof.

**Fix.** Those accounts stay readable, with the sequence that 0.3.0 has signed. [That was later reversed](../withholding-after-an-upgrade.md).

## The upgrade also starts withholding frozen accounts (open)

A model that tested the operator's tools let f + 1 validators recover under 0.3.0 beside a frozen account, with no snapshot since. After their upgrade, its read gave 504, and a payroll of 0.3.0 with that recipient failed.
0.3.0 served such accounts. Keeping that rule would let this release sign a sequence that has gone back, because a frozen slot looks like one that the lost disk had applied:
`known_issue_recovered_validator_withholds_a_frozen_account`. With the gateways and the wallet upgraded first, the payroll succeeded before and after the validators' upgrade, so the runbook has that order.

## An equivocator's sequence still decreases after the upgrade

**Found by** a model that reviewed the exception for equivocation proofs, on real processes.

**Symptom.** Only one validator applies a certificate, and its sender signs a second transfer for the slot. That validator loses its disk, recovers under 0.3.0 and writes a snapshot.
It had signed `next_sequence` 1, and now signs 0, both under 0.3.0 and after the upgrade.

**Cause.** That snapshot does not distinguish an inherited lock with a proof from an account that was frozen after the recovery.

**Failed attempt.** The first fix withheld both. That broke payrolls, as described above, and 0.3.0 had already served the decreased sequence.

[A later decision](../withholding-after-an-upgrade.md) withholds both, and removes the exception for proofs.
