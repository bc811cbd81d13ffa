# Key changes end the network, with every disk intact

**Found by** a model that tested release 0.5.0.

**Symptom.** At n = 4, two approved rotations were submitted before the first new key had recovered, or one was submitted during another seat's disk loss. Each command succeeded, and payments never resumed.

**Cause.** A replaced key stops at once, and every new key needed a recovery, which needs q active others. So each submission counted as a lost disk. `committee submit` fetched the validators' states, and ignored them.

**Fix.** `submit` refuses unless q other seats vote. That leaves races, so a new key also resumes on the intact log of its predecessor, with attestations from q − 1 others that may be checking themselves.

| option | verdict |
| --- | --- |
| Resume after the ordinary attestations | Unsafe, although it was our first guess. An earlier key can recover on another host afterwards, and nothing fences the new key's higher incarnation. The model finds two certificates without `AttesterStoresChange`. |
| Announce first, and have q − 1 confirm that | A view keeps one incarnation for each seat, so the announcement would hide that other recovery. |
| **Count only attesters that store the key change** | Chosen. Reports carry key changes already, so such an attester ends any later recovery of an earlier key. |
| Keep the old holder active until its successor announces | Every connection, attestation and delegation would have to accept two keys for a seat. Two successors could still announce together. |
| Recover if q others are active, and resume otherwise | A disk loss during that recovery would still end the network. |

The model has 2,258,235 states with two disk losses, and no counterexample. Each of its three new rules has one without any loss. At n = 4 a successor has one honest attester, so the rule that discards
the attestation of a validator that has since recovered is argued as for reports, and tested, but not modelled.

A successor has the number 0, so that any recovery of the same key fences it. Its watermark owns that range, so a recovery there announces the recorded number in place of 1. Otherwise its log could not return.

**What is left.** A new holder on an empty disk still needs q active others. If a race or a disk loss takes those, its key must run on the old holder's files.
If it has already announced its recovery by then, that is more than f lost disks.

**Tests.** `all_seats_rotate_their_keys_at_once_and_keep_their_locks` and the tests beside it; `submit_refuses_to_stop_payments_and_overlapping_rotations_resume_on_their_logs`.
The simulator had skipped any key change beyond f. It now rotates any number of seats at once, and forbids a recovery for that.

**Cost.** One request, which release 0.5.0 does not answer. A rotation no longer fences a log that was rolled back with its watermark, unless the operator deletes that.
