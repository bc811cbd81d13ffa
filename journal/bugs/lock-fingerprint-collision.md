# A leaked backup allowed two votes for one slot

Found by a model that listed the documented limits. Nobody has run the attack, which takes 2^64 hashes.

## Cause

A validator recognized a lock older than 5 s by 16 bytes of a keyed hash, and the key is in each snapshot. With it, a sender could search for
two transfers of one slot with equal fingerprints. The validator would lock the first, and accept the second as a repetition.

## Fix

The fingerprint has all 32 bytes, so nothing depends on the secrecy of the key. Recent locks, proofs and records already compare whole ids.

Release 0.3.0 has stored 16 bytes, so a pair that was found, and locked, before the upgrade still worked at first. A start now completes each such fingerprint
from the id in the lock archive's index, if that matches the stored half: `start_completes_the_fingerprint_of_a_lock_of_release_0_3`.

A lock whose index entry is damaged or stale keeps its 16 bytes, and [now gets no vote](../truncated-fingerprints.md).
A new search for it costs 2^128, because only one transfer can still be chosen.

| rejected | reason |
| --- | --- |
| Confirm a match against the lock archive | It puts a disk read, and a second asynchronous step, on the vote path |
| A new key at each start, kept in memory | Each start would read the id of every old lock, and a damaged index would lose a lock's identity |

`equal_first_half_is_a_match_only_for_the_fingerprint_of_an_earlier_release` constructs the collision. It cannot be compiled against the old
type. The committed directories of 0.3.0 cover the earlier snapshot item.

## Cost

An old lock takes 48 bytes instead of 32, in memory and in each snapshot. Snapshots have a new item, which earlier releases never meet,
because they refuse an upgraded directory. Each start visits the old locks in memory, and reads one index entry for each half fingerprint. That was not timed.
