# An honest wallet sent a second transfer for a slot

A quorum no longer misses a pending transfer by default: [every store is a device](../every-store-is-a-device.md).

**Found by** the models that tested the SDKs and the wallet. Two of the cases locked the account.

| trigger | cause | fix | test |
| --- | --- | --- | --- |
| A device's transfer stayed unsent, and another device paid later. | It was resent without a query. | A device needs a quorum's replies before each resubmission, and after an external signature. If only another's transfer is locked, it submits that. | `unsent_transfer_stays_unsent_once_another_device_has_a_lock` |
| A backup was restored while the validator with the newer lock was slow or down. | `restore` ignored its policy unless the copy had proved outdated. | Every restore applies it, with a query of its own, and an unconfirmed one is stored. | `backup_needs_every_validator_or_a_confirmation` |
| One flipped bit after a kill undid the last commit. | The bit that selects redb's commit slot has no checksum. | An empty commit follows each commit, because an undone cancellation or enqueue is as wrong. | `corrupt_header_after_a_crash_repeats_no_payment` |

A wallet without a device number was at first exempt from the quorum, [which was a mistake](unnumbered-copy-resubmits.md).

**Cost.** A device's resubmission takes one more round trip. `FileStore` syncs twice as often. A restore of a current wallet
needs confirmation while a validator is down.

## Not fixed

- Two devices whose queries both precede both locks still split the validators. A query leaves no trace, so no rule of the wallet alone
  prevents that. Numbered devices now [agree first](two-devices-freeze-an-account.md).
- A quorum can miss a lock at the other validators. To the wallet that equals an unused slot with those validators down, in which it
  must pay. A transfer that is already signed has left no other trace. Numbered devices leave one with a quorum before they sign, at the cost of two round trips:
  `known_issue_quorum_misses_the_pending_transfer_of_another_copy` and `known_issue_backup_that_hears_only_a_quorum_accepts_payments`.
