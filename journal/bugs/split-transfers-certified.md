# Relays certified one half of some equivocations

**Found by** a model's soak test: with 5,000 equivocations/s in halves and no faulty validator, 12,627 of 3.0 million slots were certified.

## Trace

A temporary patch made the generator count, for each slot, the votes that accepted each transfer. All runs are single, with 4 validators of 0.4.0,
5,000 equivocations/s and 5,000 payments/s, on four cores of a busy machine.

| load | accepting votes | slots | certified |
| --- | --- | --: | --: |
| 30 s | 2 and 2 | 153,481 | 0 |
| | 1 and 2, or 1 and 1 | 9,587 | 0 |
| | **0** and 2, or **0** and 1 | 1,984 | **1,588** |
| 20 s, with the validators paused in turn for 1.5 s of every 3 | 2 and 2 | 66,896 | 0 |
| | **1** and 2 | 48,268 | **504** |

The first guess, that relays overlook a conflict, explains only the second load.

## Cause 1: the generator did not resend

After a stall of a few hundred milliseconds, validators shed the burst of vote requests with `overloaded`. If a whole group shed its
request, no validator had seen that transfer, and relays completed the other as an abandoned one.

No relay can avoid this. The locks equal those of an honest sender whose certificate has the votes of one half and of liars, and which must complete.
Remembering shed requests was rejected: their signatures are unverified, so anyone could stop the completion of another's transfer.

The generator now resends a shed request with the wallet's backoff. With 10,000 payments/s, 0 of 165,190 slots were certified, but only 168 had a shed request.
Test: `shed_equivocations_are_resent_until_every_slot_is_split`; without the fix, only 1,468 of the 7,975 slots of that workload reached a quorum of validators.

## Cause 2: a query did not wait for the only holder

A query ended after 500 ms if a quorum had answered, and a rejection or a timeout ended a peer's part at once. So a conflicting lock at up to f busy validators stayed unseen.

A transfer with less than a quorum of locks now also needs an answer from every **active** validator: one whose status of the last 11 s says that it votes.
If one is missing, the relay asks all peers again, at most three times and 3 s apart. With only the relays replaced, the second load gave 0 of 48,955 such slots.

| option | verdict |
| --- | --- |
| Wait for all validators without a limit | One liar would stop every completion |
| A timeout of 9 s for every query | One silent peer would hold the four concurrent queries, and with them the proofs of a flood |
| Ask only the missing peers again | The other answers would be up to 9 s old |
| **Repeat the query for the undecided slots** | Chosen. Proofs and quorum locks are as prompt as before |

Test: `conflicting_lock_at_an_active_validator_that_misses_queries_prevents_completion`. `active_liars_that_answer_no_slot_query_cannot_prevent_completion` bounds the delay.
A test with a merely slow holder passed without the fix, because one of the earlier rounds reached it.

**Cost.** Active liars delay the completion of a minority lock by 9 s, and cause three more queries of such slots. No voting rule changes. On a slow link, those queries
[prevented the completion](completion-of-large-transfers.md) at first.

**Limits.** A holder that is down, or misses four queries in a row, counts as faulty. A transfer that arrives after the last query, at least 8 s after the first lock, is too late.
A gateway acts for the sender and reads no slot first; its certificate shows that a quorum holds the lock.

## Sustained overload

After both fixes, two runs at about twice the capacity still certified 43,201 and 52,769 of 264,171 attacked slots. The suspicion was that overloaded validators
miss the rechecks or shed the status requests, so that a relay ignores a holder. The trace refutes it for this load.

A temporary patch recorded every lock at every validator, and every decision of a relay to complete a transfer, with the peers that had not answered. The runs have 4 validators,
426,400 accounts, 8,000 equivocations/s and 80,000 offered payments/s for 30 s. They use the development profile, and all processes share four cores of a busy machine.

| | run 1 | run 2 | validators paused in turn for 1.5 s of every 3 |
| --- | --: | --: | --: |
| Completed payments/s | 41,508 | 36,325 | 27,519 |
| Slots with no lock | 50,720 | 52,532 | 26,158 |
| Slots with locks of both transfers | 98,445 | 90,860 | 135,332 |
| Of those, completed by a relay | **0** | **0** | **0** |
| Slots with locks of only one transfer | 115,006 | 120,779 | 102,681 |
| Of those, completed by a relay | 47,424 | 70,125 | 33,592 |
| Certified, as `bench` reports it | 47,424 | 70,125 | 33,592 |
| First completions for which a peer had not answered | 0 | 0 | 0 |
| Age of the first lock at the deciding query, minimum and median | 10.5 s, 16.1 s | 9.1 s, 15.5 s | 11.1 s, 16.9 s |

No validator ever locked the rival of a completed transfer, before the decision or after it. This is cause 1 again: one validator shed 848,904 requests in run 1, and the
generator stops resending 5 s after an attack is due. The other transfer is then an abandoned one, which must complete. So the relay is unchanged. Release 0.6.0
[keeps shed transfers as evidence](shed-transfer-hides-a-conflict.md).

The ages omit 11,177 and 19,538 slots of the first two runs, which the generator resolved after the patch had listed the certified slots. The other rows include them.
