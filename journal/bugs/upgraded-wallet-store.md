# An upgraded store paid twice, or could never pay again

**Found by** the models that tested the SDKs and the upgrade.

| symptom | cause | fix |
| --- | --- | --- |
| A payment that 0.2.0 had queued with the fee's memo was made twice. | The memo decided how many outputs were payments. | Count the outputs that equal the queue's. Opening finishes such a payment if 0.3.0 has left it queued. |
| A queued payment to the all-zero address blocked the account. | Only admission checked recipients. | Check loaded payments before signing. A restore drops such a signed transfer if a quorum has no lock. |
| A restored 0.2.0 backup repeated an order. | That release skipped sequences without a record. | The upgrade to format 3 marks each sequence without an own payment as missing. |

If 0.3.0 has already signed the repeated payment, it [waits for confirmation](../unconfirmed-migrations.md).
Any gateway that has seen that transfer can complete it, and signing another for its slot could freeze the account.

Dropping the transfer is the one case in which a store signs twice for a sequence, and that promise cannot be restored. Validators refuse the first
transfer for good, and vote for no later sequence, so the account pays again only if its key signs a second one. The exception needs an explicit `restore`, a
quorum without a lock, and a transfer of a release before 0.3.0. At worst, locks outside that quorum keep the account as locked as it was. At most one of
the two is certified, so nothing is paid twice.

**Tests.** `upgrade::*` in the wallet's model tests.

**Cost.** The first opening reads every payment. A store that 0.3.0 has migrated looks like one that it has restored, so every wallet
that was ever restored needs one more restore.

## Not fixed

- A transfer that was signed without a fee waits for the validators' allowance, and the second full payroll for 40,960 s. The wallet cannot pay the fee
  separately, because the transfer holds its sequence. It cannot replace the transfer: any gateway that has seen it can resubmit it once the allowance
  refills, and split the validators. A validator cannot admit it, because a transfer has no time, so a rule that admits any number of
  these admits as many of an attacker's. `known_issue_transfer_signed_without_its_fee_waits_for_the_allowance` shows it. The runbook's upgrade caused it, and now
  sets the validators' fee last. With that order, both payrolls of the original case finish.
  The original reproduction sets the fee first, and so still fails: it expects 8,192 unpaid openings at once, where validators promise to admit 4,096.
  A grace period after the upgrade would be `--opening-fee 0` with a fixed end, which an offline wallet outlasts. In that reproduction, the transfer
  finished once another wallet had opened its 4,096 recipients.
  On 0.4.0, the first `resume` of that reproduction exits with 0, the second with 6, and the later `pay` with 14. With `--opening-fee 0` at the upgrade, all exit with 0.
- An earlier release keeps a payment after its timeout, and the upgraded wallet makes it. The store does not say whether the caller
  gave up, and dropping it would lose accepted payments, which every release promises to make. `wallet pending` and `wallet cancel` send no transfer.
