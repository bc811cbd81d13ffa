# `issuer recover` withholds a part of a locked account's balance (open)

It is a known issue of release 0.5.0, in two forms.

## The larger transfer: no fix is possible

Let the owner sign A and B, which 20 of 40 validators each show as their lock. In one run all are honest, and neither has a certificate. In another, 7 of those that show B are faulty, and have also voted for A.
Its payee then holds a certificate, and may present it at any time. Every message to the issuer is the same in both runs, so a reissue of A's amount pays twice in the second.

Only 27 acknowledgments without A exclude it, and the command already selects the quorum with the lowest totals. Refusing A's certificate after the seizure would undo a final payment.
An issuer that accepts the risk can pay the withheld amount by an ordinary payment.

## The whole balance, after over f abstentions

An abstention stores two conflicting transfers, and is acknowledged as any amount.

**Tried: acknowledging the larger of those two.** That passes `known_issue_abstention_before_a_seizure_withholds_the_whole_balance`, and is unsafe. With three transfers, a faulty reporter supplies two small ones first,
and the certified one is dropped. `abstention_is_not_bounded_by_its_two_transfers` has that run: the stranded amount then included the certified transfer's.

**What a fix needs.** The pair must always contain the largest reported transfer. Three things break that today:

- The lock table has no totals in memory, so a third transfer cannot be compared without a read of the archive.
- The repair of a damaged entry accepts any funded transfer.
- A pair that an earlier release has stored lacks the property, and a report does not distinguish it from two locks. So reports need a new field, and every recovery from such a pair must stay unbounded.

A dishonest owner could still sign its whole balance, which harms only itself. Seizing a locked account before f + 1 validators recover avoids the problem, because [that quorum is stored](recovery-erased-a-stranded-amount.md).
