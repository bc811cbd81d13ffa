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
