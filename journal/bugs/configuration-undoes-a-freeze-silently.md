# A configuration undid a simultaneous freeze, and both commands succeeded

**Found by** the model that fixed [the same race for seizures](configuration-undid-a-seizure.md).

**Symptom.** `issuer submit` had checked its baseline, and was uploading. A freeze under the old keys got its quorum, and the configuration then ended it.

**Cause.** Validators drop the old configuration's orders in the step that installs the new one, so no later read could show them.

**Fix.** A validator keeps the newest page of the lists whose effect an installation has undone, which is usually empty. `submit` then reads those of a quorum. The freeze's quorum shares an honest validator with it.
It verifies them, and exits with 4 and the addresses unless a later order covers those. A repeated `submit` does the same.

| rejected | why |
| --- | --- |
| Keep the old keys' freezes in force | Validators must accept them in any order to agree, so replaced keys could freeze for ever. |
| Close the old configuration for orders before the check | If the check then fails, nobody can freeze until operators have approved another draft. |
| Install only at the table position that the check has read | Relays spread the configuration from the first validator that takes it. |
| Accept an old freeze that the new keys would also verify, or one with a version after the draft | The baseline has no unfreezes, so anyone could replay a lifted freeze. Keeping those too lets replaced keys lift freezes. |
| Pause the acknowledgments for a minute before the check | The freeze then fails instead of `submit`, and the account is free for as long. |
| Accept an old freeze with a quorum's acknowledgments from before the installation | That proves its time, but not that it was still in force. Only the freezing command has them, and it has exited. |
| Let each validator keep refusing what it had frozen at the installation | An acknowledged freeze would hold, at f + 1 honest validators. But one that has missed an unfreeze would refuse that account for good, validators would differ in their acknowledgments, and a recovery would drop it. |

**Tests.** `configuration_reports_a_freeze_that_arrives_after_its_check`, and `validator_lists_the_orders_that_a_configuration_has_undone` in place of the expected failure that asked for the first rejected option.

**Cost.** One request, `ListUndoneOrders`, and up to 1 MiB of a validator's memory.

**Limits.** The account is free until the order is repeated (`known_issue_configuration_ends_a_freeze_that_follows_its_draft`). A validator that takes a snapshot and restarts within those seconds forgets the lists. A faulty one can replay a lifted freeze to a repeated `submit`, which then names that address needlessly.
