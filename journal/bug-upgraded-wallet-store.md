# An upgraded store paid twice, or could never pay again

**Found by** the models that tested the SDKs and the upgrade.

| symptom | cause | fix |
| --- | --- | --- |
| A payment that 0.2.0 had queued with the fee's memo was made twice. | The memo decided how many outputs were payments. | Count the outputs that equal the queue's. Opening finishes such a payment if 0.3.0 has left it queued. |
| A queued payment to the all-zero address blocked the account. | Only admission checked recipients. | Check loaded payments before signing. A restore drops such a signed transfer if a quorum has no lock. |
| A restored 0.2.0 backup repeated an order. | That release skipped sequences without a record. | The upgrade to format 3 marks each sequence without an own payment as missing. |

Dropping the transfer is the one case in which a store signs twice for a sequence. Validators refuse the first for good, so the account
was locked already, and a restore from the key alone has the same effect. If 0.3.0 has already signed the repeated payment, it is made.

**Tests.** `upgrade::*` in the wallet's model tests.

**Cost.** The first opening reads every payment. A store that 0.3.0 has migrated looks like one that it has restored, so every wallet
that was ever restored needs one more restore.

## Not fixed

- A transfer that was signed without a fee waits for the validators' allowance, and the second full payroll for 40,960 s. The wallet
  cannot replace it, because it stays valid. A validator cannot admit it, because a transfer has no time and an attacker's looks the
  same. `known_issue_transfer_signed_without_its_fee_waits_for_the_allowance` shows it.
- An earlier release keeps a payment after its timeout, and the upgraded wallet makes it. The store does not say whether the caller
  gave up, and dropping it would lose accepted payments. `wallet pending` and `wallet cancel` send nothing.
