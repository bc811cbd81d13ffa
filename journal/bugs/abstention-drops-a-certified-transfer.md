# Recoveries can drop the transfer that a payee's certificate needs

[Typed entries and lock votes](../typed-entries.md) has since put the second attempt into the product.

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

## Second attempt: reports with signed votes

**It works in the model, and is not in the product**, because it needs a new message and new stored formats.

**The rule.** Beside its pair, a slot keeps one transfer for each validator, with that validator's signature of the transfer and of its incarnation. Reports forward all of them, and the higher
incarnation wins. A liar can fill only its own entry, so a slot holds at most n + 2 transfers. An honest voter of a certified transfer never votes for another, so nothing displaces its entry.

**The prototype** was a temporary change of 63 lines to the slot model in `crates/model`:

- `Slot` had an incarnation and a request for each honest voter. `Vote` set the voter's entry, and `Report` and `Finish` merged the entries.
- An active validator could always cast a vote that the adversary discards, because such a vote can displace an entry.
- A liar can replay any signed vote. So `--check-availability` counted an entry only if its voter had signed no other transfer in that or a higher incarnation, and ignored the pair.

| n | transfers | faults | rule | states | result |
| --- | --- | --- | --- | ---: | --- |
| 4 | 3 | 2 losses | Only the pair, as in the product | | This bug, in 16 steps |
| 4 | 2 | 3 losses | A report has only its signer's vote | | The transfer is lost, in 20 steps |
| 4 | 3 | 2 losses | Signed votes | 837,351 | No violation |
| 4 | 3 | 3 losses | Signed votes | 17,148,246 | No violation |
| 4 | 2 | 4 losses | Signed votes | 13,945,209 | No violation |
| 4 | 2 | 2 losses, `--restarts 1` | Signed votes | 509,168 | No violation |
| 4 | 2 | 2 losses, `--old-watermarks` | Signed votes | 606,296 | No violation |
| 4 | 2 | 1 loss, `--misplacements 1` | Signed votes | 2,214,107 | No violation |
| 4 | 2 | `--misplacements 2` | Signed votes | 10,995,638 | No violation |
| 4 | 2 | 1 loss, `--switches 1` | Signed votes | 298,866 | No violation |
| 7 | 2 | 2 losses | Signed votes | 23,989,693 | No violation |
| 7 | 1 | 3 losses | Signed votes | | Stopped after 420 s, without a result |

The second row is the variant that needs no new signature, because a page's signature already covers its reporter's own lock. It survives two losses. It fails when both voters have lost their
disks, and the one that inherited the other's vote loses its disk again. So votes must be forwarded, and a forwarded vote needs its voter's signature.

**Not checked.** At n = 7, the bug needs three losses, so no completed search of that size reaches it. The model has no damage to a single entry. Its repair would have to restore the same
transfer, whereas [today's](stale-lock-in-a-report.md) accepts any funded one.

**What the product would need.**

- A report with these signatures. `ReportPage` has only the payers' signatures, and 0.3.0 could not decode an extended page. An upgrade of one validator at a time needs both kinds of report,
  and the bug remains for a recovery that uses the old kind.
- Up to n more entries for a slot, with their signatures, in the log, the snapshot and the lock archive. `ArchivedSlot` has a lock and a pair.
- Compaction, repair and the lookup of a payee's certificate for those entries.

## Status

The payee is safe once `wallet receive` has succeeded, because q validators have then applied the transfer.

**Test.** The expected failure is now `recoveries_of_all_voters_keep_the_transfer_of_a_payment_certificate`, which passes.
Its module was missing from the test binary, so it had never run before this attempt.
