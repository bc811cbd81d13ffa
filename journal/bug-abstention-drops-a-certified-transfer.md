# Recoveries can drop the transfer that a payee's certificate needs (open)

**Found by** a model that checked the promises, on real processes.

**How it shows.** Validators 0, 1 and the liar 3 certify a transfer with two outputs. The payer submits nothing, and gives the payee the certificate of one output. Validators 0 and 1 lose their disks,
one after the other, and the liar first reports two other transfers of that slot. The payee's certificate is then declined for good. The whole certificate would still apply.

**Cause.** That certificate has only hashes of the other outputs, so a validator needs the transfer. An abstention keeps the first two that it sees.

**A fix was tried, and undone.** An abstention kept its first and its latest transfer. That passed the original case, in which the liar reports first. It failed in 6 of 9 cases, as before, once an
honest validator had voted for a decoy, so that the certified transfer arrived between two others. The expected failure now has those cases.

Without a limit on the kept transfers, liars can fill a recovering validator's disk, because the payer signs as many as they want. With a limit, the certified one can be dropped:

| rule | flaw |
| --- | --- |
| Keep the transfers with the most reporters. | The certified one may have one reporter among q, and a decoy f. |
| Keep k transfers of each reporter. | The recovered validator then holds up to k × q, and the next recovery takes only k of them. |
| Keep only transfers with a vote of their reporter. | The voters' disks are lost, so reports would have to carry every earlier vote. That changes the messages, the snapshots and the lock archive. |

**No bounded rule works with the present reports.** Let a report hold at most k transfers of a slot, and let an honest validator hold k, which a liar's earlier reports can bring about. The next recovering validator gets
those, and k others from the liar. A report has only the payer's signatures, so each of the 2k is the certified one in some run that looks the same, and k must go.

A new protocol version could probably fix it: each transfer would travel with its original voter's signature, and a slot would keep one for each validator, that of its highest incarnation. That was neither
modelled nor built. Validators of 0.3.0 could not decode such reports, so the upgrade would stop payments.

The payee is safe once `wallet receive` has succeeded, because q validators have then applied the transfer.

**Expected failure.** `known_issue_recoveries_drop_the_transfer_of_a_payment_certificate`.
Its module was missing from the test binary, so it had never run before this attempt.
