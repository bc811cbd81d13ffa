# Certificates, confirmations and stuck transfers took the share of payments

Found by a model that tested release 0.5.0. The first two need a link of 25 Mbit/s to each validator, which is 1 Gbit/s for 40.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| 12 replays per second of one long certificate: every payment got `no_quorum` | Clients' certificates had a fixed rate, and 8 MiB of them could queue ahead of each vote | The class has [a window](overload-of-preflights-stops-wallets.md), which a long certificate hardly enlarges, and 384 KiB at each validator | `slow_validator_gets_few_certificates_of_clients_at_a_time` |
| 12 refused confirmations per second: the same | They took the vote window first, and a conflict never counted against their sender | The same two windows. A refusal of over 32 outputs is unproductive, and a retry is charged by its outputs | `refused_long_confirmations_restrict_their_client` |
| With one validator down, 90 revoked transfers per 10 s closed the payment window | Once the blocked transfers had no room, the next stayed in the window for 10 s, and was not reported as unproductive | It is reported, answered with `pending` and dropped | `revoked_transfers_beyond_the_room_for_blocked_ones_leave_the_window` |
| 600 long locks that no second validator admits delayed abandoned transfers from 6 to 38 s, for good | Three fill a query's response, and their rescans shared one queue with new locks | New locks come first, and a refused long transfer backs off from 20 to 320 s | `refused_long_locks_back_off_and_delay_no_new_lock` |

**Rejected.** Restricting a client whose certificate a quorum already has: payees and wallets submit such certificates routinely, and one payroll's would restrict its payer.
Ending an attempt at one validator's valid revocation: with a slow validator, each attempt would end before the vote that completes it.

**Cost.** A gateway forwards about one of the longest certificates or confirmations per round trip. A long transfer that becomes valid after several refusals can wait 320 s for a relay.

**Left.** While a connected validator is silent, 4,096 short revoked transfers per 10 s, on new connections, still fill the blocked transfers, and further short ones stay in the window.
A gateway cannot tell them from honest transfers that liars refuse during a stall, which must close it. A [probation](new-connections-escape-a-restriction.md) now prevents that, unless the addresses are new too.
