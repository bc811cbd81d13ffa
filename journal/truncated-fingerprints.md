# A truncated fingerprint gets no vote

**Problem.** A lock of release 0.3.0 has [16 bytes of its fingerprint](bugs/lock-fingerprint-collision.md). If its index entry is damaged, no start
completes them, and a second transfer with the same 16 bytes got a vote. Nobody has run that attack, which takes a leaked backup and 2^64 hashes.

**Decision.** Such a lock answers like an abstention. Reports and repairs still compare the 16 bytes, because a recovery needs the lock.

| option | result |
| --- | --- |
| Never match a truncated fingerprint | The locked transfer itself then counts as a conflict, and is stored as a proof of two equal transfers. The replay of old proofs would also archive other entries |
| Refuse the vote, and change nothing else | A repair accepts the colliding transfer from a peer and writes its id to the index. The next start completes the fingerprint from that id, and votes for it |
| Refuse the vote, and never complete from a repaired entry | Chosen. The repair leaves the index record alone and relocates the slot, which marks the second half as lost |

The first two were rejected by reading the code. The model needs no change: it already lets a validator abstain, or never receive a request.

**Cost.** The validator counts as faulty for that one slot. An undamaged lock is completed before any vote, as before.

**Tests.** `truncated_fingerprint_gets_no_vote_until_it_is_completed` and `truncated_fingerprint_is_not_completed_from_a_repaired_entry`.
