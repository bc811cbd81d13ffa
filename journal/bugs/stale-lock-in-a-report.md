# A report had a stale transfer in place of a lock

**Found by** a model that reviewed all changes for safety. With one liar and one recovery, two certificates for one slot were applied.

**Cause.** A restart reuses offsets of the lock archive, so after a lost write, or with a file from a backup, a lock's bytes can be another validly signed transfer.
Reports never compared them with the slot. An intact index record used to catch that, but the new repair of index records overwrote it to fit the payload.

**Fix.** The repair leaves an intact index record alone, as it does for records. A report fails unless each transfer has its account's next slot and, without an abstention, its
fingerprint. Slot queries can still return such a transfer, but nothing that relies on them casts a vote.

**The first fix was incomplete.** A second reviewer certified two transfers in 3 of 3 runs: for an abstention, only the slot was compared. Anyone can store two unfunded
transfers as a proof, and a recovery ignores those. So an abstention is now reported only with two distinct, funded transfers. Any such pair makes the receiver abstain, so no second
fingerprint is needed. A balance does not fall while its slot is open, so a true pair always passes.

**Tests:** `stale_lock_is_never_reported` and `abstention_is_reported_only_with_two_distinct_funded_transfers`. **Cost:** hashing each reported transfer.

## A stale abstention was never refetched

**Found by** a model that reviewed that fix, on real processes.

**Symptom.** The validator noticed the stale entries, and blocked another's recovery for good, although its peers had both transfers. So did a stale lock that was shorter than the original.

**Cause.** A copy for an abstention needed the id in the index record, which was stale too. And only a slot with an unreadable entry was relocated.

**Fix.** An entry that a report would refuse counts as missing. A lock still needs its fingerprint. An abstention keeps each valid entry, prefers a copy with the stored id, and otherwise takes any
signed and funded transfer of its slot that differs from the other. That also repairs an abstention without payloads and index records.

That had been rejected, because a peer chooses what a report holds. But any such pair makes the receiver abstain, and the only remedy was a recovery, in which peers choose too.

**Compaction** does copy a stale lock. It keeps the fingerprint, so the next report notices the copy, and the relay refetches the lock.

**Tests.** `stale_abstention_is_refetched`, `abstention_without_payloads_and_index_records_is_refetched` and
`stale_lock_is_refetched_although_the_original_is_longer_or_a_compaction_has_copied_it` failed before.
`destroyed_abstention_is_replaced_only_by_two_distinct_funded_and_signed_transfers` has lying peers.

**Cost.** If the payer has signed a third transfer, that one can replace a damaged entry of a proof or an abstention. For [a payee's certificate](abstention-drops-a-certified-transfer.md),
such damage counts like a lost disk.
