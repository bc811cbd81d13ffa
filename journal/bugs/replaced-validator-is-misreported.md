# A replaced validator is misreported, and an unknown key counts as invalid

**Found by** a model that tested release 0.5.0.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| `status` showed a replaced validator as `unreachable`. | Its connection accepted only the current key. | `connect_to_holder` accepts any key of the seat. A replaced one is `replaced`, whatever it claims. | `submit_refuses_to_stop_payments_and_overlapping_rotations_resume_on_their_logs` |
| After a restart it exited with "the key is not in the committee", although `validator check` passed. | The listener looked its key up among the current ones. | It uses the same lookup as the store, and stays up as `replaced`. | `relay_hands_its_validator_the_replacement_that_it_has_missed` |
| One that had missed `committee submit` stayed `active`, and its relay reported it as down. | The relay's link follows the current key, so it could not hand over the change. | The relay submits it over a connection of its own, and its `/ready` says so. | The same |
| A validator answered `Invalid` to a valid certificate. | It did not tell an unknown key version from a wrong signature. | It answers `Declined`, as for an unknown prefix. | `certificate_with_an_unknown_key_is_declined_until_its_change_arrives` |
| `genesis verify` said that the network file alters an original descriptor. | Its key was replaced. Accepting it would let a leaked key vouch for a gateway. | The error names that cause, and the remedy. | `descriptor_of_a_replaced_key_is_refused_with_that_cause` |

**Cost.** One lookup in each vote's view for a record, and one connection per second from a relay whose validator is replaced.
