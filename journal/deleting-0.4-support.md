# Deleting the code for programs of release 0.4.0

A design review by a model listed about 235 lines whose only job was to let programs of 0.4.0 run beside 0.5.0. Two of them also acted between current peers: one reset connection paused a relay's expiry
requests to that peer for 30 s, and its link probes for 10 minutes. Release 0.6.0 upgrades from 0.5.0, so the question for each was whether a program of 0.5.0, or stored data, depends on it.

| code | decision | reason |
| --- | --- | --- |
| Special values in `Read`, `SubmitProofs` and `QuerySlots` | Deleted | No program of 0.5.0 sends them |
| `ReadUnsigned` and `AcknowledgeRecords` | Deleted | Likewise. The other requests keep their numbers, and 25 and 29 get `unsupported` |
| `enable_expiry`, and the driver's exception for its rejection | Deleted | The upgrade to 0.5.0 ends by removing the setting |
| Both backoffs after a disconnection | Deleted | They delayed current peers. The probes keep their ordinary backoff of 30 to 120 s |
| The second marker of a report, and the rejection of its page | Deleted at the reporter | It kept a subject of 0.4.0 from ending a report without the entries. The subject still accepts that marker, because a reporter of 0.5.0 sends it |
| `Reply::RevokedSlot` | Kept | Wallets of 0.5.0 decode it, and they upgrade after the gateways. Merging it into `Slot` would stop them |
| Device numbers that never claim | Kept | The rule interprets certificates that 0.4.0 has left in the ledger, and stores of 0.5.0 and 0.6.0 must agree on who owns a slot |
| `requests_releases` | Kept | Only a gateway has metrics for the answer, so the other clients save a request per connection |
| The rolling upgrade's check | Converted | It now starts from 0.5.0, and also upgrades the wallet service, the webhook sender and a second indexer |

Six rows of the known issues went with it, and five tests of the deleted forms. `reset_connections_do_not_pause_the_forwarding_of_a_decision` covers the relay's backoff.
A network of 0.4.0 must now upgrade to 0.5.0 first, if its payments are to continue. Its stored data still opens directly.
