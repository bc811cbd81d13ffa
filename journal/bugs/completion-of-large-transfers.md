# Certified and abandoned transfers that relays never completed

**Found by** a model that tested [the price of locks](../lock-price.md) and [the rechecks](split-transfers-certified.md) on real processes. Release 0.4.0 has none of these bugs.
The times are those of single runs on a busy machine; the first two failures were run twice.

| trigger | 0.4.0 | with those changes | without the trigger | fixed |
| --- | --- | --- | --- | --- |
| 1. Three of four validators certify 5 uncovered outputs. One recovers, one crashes, and 64 other accounts exhaust the allowance | applied after 5 s | not after 90 s | 4 s | 4 s |
| 2. Three validators certify 5 uncovered outputs, the fourth locks an uncovered rival, and one of the three is 0.7 s away | 18 s | not after 90 s | 17 s | 18 s |
| 3. Two abandoned transfers of 4,096 outputs at four of seven validators, whose relays receive 5 Mbit/s | 14 s | not after 120 s | 9 s | about 25 s, also at 2 Mbit/s, where 0.4.0 fails |
| 4. 64 accounts with 0.01 coin each split two transfers of 4,096 outputs. Proofs sent in 40 s, starting 45 s later | 0 | 1,141, for 45 CPU s | 0 | 0 |

## Causes and fixes

1. The vote for an inherited lock was charged to the allowance of new locks. It now has its own, as for unpaid openings.
   Not charging it was rejected: f liars and one recovered validator could then endorse any number of large locks.
2. "No vote or report depends on a proof" was true, but the relay did. Only its retries wait for a slow holder, and they skipped slots without a stored proof.
   They now take every lock that is still open, within the same budget.
3. Each round started its own rechecks, and together they saturated the link. A round now omits slots that are in a recheck or in the driver.
   The first guess, that a recheck ends after 3 s without a quorum, was true, but fixing it alone changed nothing: each request also had a fixed timeout of 3 s.
   A slot query is now awaited while its bytes arrive, like a fetch. So that liars cannot hold a query that way, one without a quorum ends once at most f peers
   have been awaited for 60 s. A limit from the query's start was rejected, because honest answers for many large locks can take longer.
4. A validator lists a slot until it stores a proof, so every rescan downloaded both transfers and sent them to all. The relay now remembers up to 110,000
   slots whose proof may have been dropped. Forgetting them costs one more proof each, and no completion depends on that set.

## Tests

- `new_locks_cannot_exhaust_the_allowance_of_inherited_ones`
- `quorum_lock_without_a_stored_proof_is_completed_despite_a_slow_holder`
- `minority_lock_is_completed_although_a_quorums_answers_outlast_a_recheck`
- `faulty_peer_that_answers_slot_by_slot_cannot_hold_a_query_that_lacks_a_quorum`
- `equivocation_without_a_stored_proof_is_not_queried_for_ever`
