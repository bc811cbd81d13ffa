# An online backup reported a paid order as cancelled or not sent

**Found by** a model that tested the clients, and the last two rows by one that reviewed the first fixes.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| Just after its opening, a backup cancelled a key that only its newer copy had used | The check for a newer copy ran only for a queued key. | It runs for any key. | `backup_cancels_no_key_that_only_its_newer_copy_has_used` |
| With the indexer down, a numbered backup answered `not_sent` for a paid key | An expiry ignored used slots whose certificates the wallet lacked. | If they were used before the opening, the result is `indeterminate`, with the cause. | `backup_behind_an_unfetched_transfer_does_not_report_not_sent` |
| So did a device whose proposal had lost its slot to the newer copy | The first fix took the used slot for the proposal's. | A proposal does not count as known. | `device_whose_proposal_lost_its_slot_does_not_report_not_sent` |
| If no indexer had the certificates, a numbered backup still cancelled a paid key | The check skipped the used slots, and then found an open one. Skipping blocked only stored payments. | A key that the store lacks is `indeterminate` while a device has missing transfers, after a restart too. | `device_with_a_missing_transfer_cancels_no_unknown_key` |

**Cost.** Cancelling an unused key can wait for the check. A current device that times out before it has fetched the other devices' earlier transfers gets
`indeterminate` too, and only needs to repeat the call. Slots that are used after the opening do not count, so a busy device still gets `not_sent`.
A device with missing transfers also answers `indeterminate` to the repeat of a successful cancellation, because it has forgotten the key.

A restored wallet, or a device beside a wallet without a number, needed [a further fix](foreign-key-is-cancelled.md).
