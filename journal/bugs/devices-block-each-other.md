# Devices blocked or starved each other

**Found by** models that reviewed and tested [the agreement among devices](two-devices-freeze-an-account.md). The last row was found
while reading the code. No fix changes which transfer a device may sign: a refusal is a lost message in the model, and a pause is a delay.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| A proposal without its opening fee blocked every device | Acceptors did not check the fee, so a transfer that no validator admits was chosen. | They check a copy of the allowance. After a failed second phase, a device uses a quorum without that transfer's acceptors. | `refused_proposal_blocks_no_other_device` |
| A restore never finished beside a busy device | It searched each new slot for a lost store's proposal. | A lost store can have proposed only for the first slot that the restore finds unlocked. | `restore_searches_only_one_slot_of_a_busy_device` |
| A slow device never paid beside a busy one | It needs three round trips within one slot. | After two lost slots it asks the others to pause, in a proposal that validators cache although its slot is used. | `busy_devices_do_not_starve_a_payment` and `_a_restore` |
| Abandoned proposals blocked a payroll | The device stored its transfer before it knew that validators had no room for it. | The first phase reserves the room. If it fails, the device plans three payments, which a full table admits. | `abandoned_proposals_do_not_block_a_large_payroll` |
| An interrupted large transfer never resumed on a slow direct link | The first phase's timeout ignored the download. | It allows for the largest transfer, until a quorum's responses show the size. | `download_of_an_accepted_transfer_does_not_time_out` |
| A Rust device that lost a slot behind a gateway waited for 10 s | The client resent the refused proposal until its timeout. | The refusal ends the operation. | `refused_proposal_is_not_resent_until_the_timeout` |

## Designs that were rejected

- **The fee check alone** needs q allowances, where a vote needs f + 1. So a device waives it for a transfer that f + 1 have accepted:
  `proposal_that_more_than_f_allowances_admit_is_signed`. Withdrawing from the allowance at acceptance would make votes depend on proposals.
- **A proposal for a future slot** can be chosen after the other devices have spent its funds, which blocks the account.
- **Validators that enforce a pause** let anyone who replays a request block the devices. A device records each request in its store
  instead: `replayed_request_of_a_crashed_device_causes_one_pause`.
- **Evicting an accepted transfer** can freeze an account whose proposer is gone.

## Replaced tests

Two expected failures could not pass under any fix.

- The payment's test held each proposal of the slow device until the busy one had paid again, for any length of time. A proposal is for
  one slot, and no device may wait forever for one that can have crashed. Now every message of the slow device takes 250 ms, state queries
  too, while one to three devices pay without a break at 20 ms per action. The limit is still 40 actions.
- The table's test required that one account's large proposal is refused, and then that an identical account's is admitted. Now the payments must be made.

## Review

A model that tested these fixes on real processes found two faults.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| One liar starved a slow device, and then blocked all others for minutes | A report had one request, so a later one hid the real one. Each of the 17 hidden requests then caused its own pause. | A report has a request for each device. One pause serves all of a device's requests up to the present slot, and a payment pauses for at most 20 s. | `liar_cannot_hide_a_request_behind_a_later_one`, `saved_requests_cause_one_pause_per_device_and_20_s_per_payment` |
| A proposal without its fee that one restarted validator had accepted blocked a restore, and payments while another was down | Nothing shows that such a transfer was not chosen. | The first phase carries the possible openings, so a quorum checks the fee before any validator can accept. | `allowance_of_one_validator_blocks_neither_a_payment_nor_a_restore` |

## Cost

- The first phase uploads the outputs to recipients that are not known to exist, without memos. A device that pays no fee needs the
  allowance of q validators, where other wallets need f + 1.
- Each proposal header has 7 more bytes, a device's store has one more entry, and a validator caches the requests of up to 8,192 accounts.
- A device that asks for a pause, and then crashes or only restores, delays the others by up to 20 s.
- A first phase that fails for any cause limits that slot's transfer to three payments. Payments that arrive during the first phase may wait for the next transfer.
- On the direct route, a first phase to which no quorum responds takes up to 60 s longer to fail.

## Not fixed

- 130,000 funded accounts can fill the table for small proposals too: `known_issue_abandoned_proposals_of_very_many_accounts_block_a_small_proposal`.
  An acceptor may not forget an entry, so any bound in bytes can be reached.
- The allowance can run out between the first phase and the vote. That is the open issue of a transfer that was signed without its fee.
- A gateway could drop a request for a pause: see [the later fix](gateway-hides-a-pause-request.md).
