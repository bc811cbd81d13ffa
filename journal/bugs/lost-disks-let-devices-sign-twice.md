# Lost disks let two devices lock their account

**Found by** the model that built [the agreement](two-devices-freeze-an-account.md), and by simulator seed 1982. It was shown with real validators and wallets in virtual time, and not on processes.

**Symptom.** A quorum accepts one device's transfer. Before a validator has locked it, over f of them lie or lose their disks, one after another. The other device then finds no accepted
transfer, and both sign. Every other promise survives f liars and further recoveries, so this lies within the fault model.

**Cause.** A recovery restored locks and expiry requests, but no acceptor state.

**Model.** `devices.rs` now has the steps of a recovery. At n = 4 with one liar and one loss, removing either of these rules gives two signed transfers:

| rule | why |
| --- | --- |
| A recovery adopts the highest promise and acceptance of its reports | Otherwise the intersection of two quorums can be the validator that has forgotten. |
| The answers of a quorum have compatible views | A validator accepts, and recovers from others that have yet to accept. Its old answer would then complete their quorum. |

We first planned only the reports. With both rules there is no counterexample:

| n | liars | losses | ballots | states |
| --- | --- | --- | --- | --- |
| 4 | 1 | 3 | 2 | 519,585 |
| 4 | 1 | 1 | 3 | 289,295 |
| 4 | 0 | 1 | 3 | 5,284,465 |
| 7 | 2 | 1 | 2 | 1,425,746 |

The last two take too long for the tests. A first version, in which any answer could be lost and any validator could fail first, was stopped after 148 s.

**Fix.** A report ends with the owner's signed proposals that reproduce each acceptor state, so no new statement needs verifying. An answer to a single proposal has its signer's view, as a batch's
already had. The driver verifies an announcement only if two answers conflict, and drops the fenced one or the false claim.

| option | verdict |
| --- | --- |
| Send the view to every client | A gateway of 0.5.0 would close its connection. A bit of the proposal asks for it instead. |
| Put the announcements in the signed state | Up to 75 kB in each report at n = 40. |
| Report only headers, and abstain from first phases | One recovery beside f silent validators would block the account for good. |

These were rejected on paper.

**Tests.** `devices_sign_one_transfer_after_more_than_f_disk_losses` was the expected failure. The validator's `proposals.rs` and the driver's `answer_from_before_a_recovery_is_dropped` and
`invented_view_fences_no_answer` cover the rules. Simulator seeds 1,500 to 2,099 pass without the checker's exemption for lost disks. On processes, two devices made 49 payments beside three recoveries, with
wallets and gateways of 0.5.0 and of this release.

**Cost.** 5 bytes in each answer for each validator that has ever recovered. A validator of 0.5.0 cannot complete a report with proposals, and neither it nor its gateway decodes a new wallet's proposal.

**What remains.** A recovery adopts a proposal only if the table has room, because liars could otherwise exhaust the memory. So [a full table](devices-block-each-other.md#not-fixed) makes a lost disk one of the f faults again.
