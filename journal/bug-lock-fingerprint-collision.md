# A leaked backup allowed two votes for one slot

Found by a model that listed the documented limits. Nobody has run the attack, which takes 2^64 hashes.

## Cause

A validator recognized a lock older than 5 s by 16 bytes of a keyed hash, and the key is in each snapshot. With it, a sender could search for
two transfers of one slot with equal fingerprints. The validator would lock the first, and accept the second as a repetition.

## Fix

The fingerprint has all 32 bytes, so nothing depends on the secrecy of the key. Recent locks, proofs and records already compare whole ids.

Locks that release 0.3.0 has stored keep their 16 bytes, followed by zeros. They need no migration: the search costs 2^64 only while both
transfers can be chosen, and 2^128 once one is locked. Only a pair that was found, and locked, before the upgrade still works.

| rejected | reason |
| --- | --- |
| Confirm a match against the lock archive | It puts a disk read, and a second asynchronous step, on the vote path |
| A new key at each start, kept in memory | Each start would read the id of every old lock, and a damaged index would lose a lock's identity |

`equal_first_half_is_a_match_only_for_the_fingerprint_of_an_earlier_release` constructs the collision. It cannot be compiled against the old
type. The committed directories of 0.3.0 cover the earlier snapshot item.

## Cost

An old lock takes 48 bytes instead of 32, in memory and in each snapshot. Snapshots have a new item, which earlier releases never meet,
because they refuse an upgraded directory.
