# A running copy of a store made a payment that the other had cancelled

**Found by** a model that tested cancellation and expiry on running processes. Release 0.5.0 has it too.

**Symptom.** A wallet directory with a stored payment was copied. The copy ran `wallet resume` on a connection that stalled after two responses. `wallet cancel` in the original exited with 0, and the
copy then made the payment in the next slot. With random delays, 54 of 188 races ended so. Python SDK stores did the same in 5 of 5 runs.

**Causes.** The marker of a cancellation is a cancelled slot, whose certificate names no author. The earlier tests and the model opened the copy only after the original had stopped.

| a store ignored the marker if | fix |
| --- | --- |
| It had seen the slot undecided since its opening | That exception is deleted |
| It had found the slot undecided in its own ballot. Any store finishes a revocation that it sees, so both copies can, and both then took the cancellation for their own | A slot has one author. The ballots of a decision carry a random tag, which a store keeps only while the highest accepted ballot has it. Paxos chooses one value, and so one tag. The other store blocks its payments, and closes another slot if it needs a marker |
| It had stayed open since it accepted the payment, because only loaded payments were blocked | A copy closes four slots in a row, and an open store takes that for a marker |

The tag is stored before the second phase, so a lost response or a restart does not cost a store its authorship.

## How an open original can recognize its copy

| option | result |
| --- | --- |
| Any other store's cancellation blocks every stored payment | Each fence would stop the owner's payments in flight |
| Two cancellations in a row, since no fence follows one | Built. Seed 20 of the simulator's fixed seeds failed: a new payment was blocked |
| A copy reports `indeterminate` for inherited payments | True, but no restored backup could cancel anything |
| A copy pays itself, which outdates the original | Histories and webhooks would show it, and an empty or frozen account cannot |
| Chosen: four in a row, in a store with an identity, while it has stored payments and knows of no other device | Only a device that has never paid, and then cancels repeatedly, causes a needless confirmation |

The first version counted the store's own cancellations too, and a tester's two contending devices blocked 11 and 12 payments before either had paid. Now all four slots must have other authors.
For a while, a ballot with another device number also counted as a known device. A tester's copy with `device = 2` then cancelled a payment that its original made, in 13 of 48 races, so that rule is deleted.

**Tests.** `crates/wallet/tests/machine/running_copies.rs`. One of them interleaves the requests, lost responses and restarts of two copies that both cancel, and failed at its third seed before the fix.

**Result.** The same races on processes made no cancelled payment in 134 runs, of which 100 cancelled. The simulator's checks are unchanged, and 1,200 further seeds passed.

**Cost.** A reopened store needs a repeat of its loaded payments if another device closes a slot at any time before they are made, and no longer only before the first query.
`fence_blocks_the_stored_payment_of_a_reopened_owner_until_it_is_repeated` replaces the test of the old rule. A moved or restored store takes 20 round trips instead of 5 for a cancellation, until its queue has been empty once.

## What remains

An original that has stayed open since it accepted the payment can still make it:

- if the copy keeps the identity, because neither then knows of a copy (`known_issue_open_original_makes_a_payment_that_its_snapshot_has_cancelled`);
- if the account has other devices, whose transfers could interrupt the four slots for good, and whose expiries would look like them.

Only an author in the cancellation's certificate closes both. That is a new kind of record, which no relay, indexer or wallet of 0.5.0 reads.
