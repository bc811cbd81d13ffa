# Snapshots without a pause, and locks that never end

## Snapshots

With 13 validators down, every payment waits for the slowest of the rest, so a snapshot of 40 million
accounts may not stop the state thread. It also may not double the memory: the limit is 100 bytes per
account, and the table takes about 77. The options were compared on paper.

| option | pause | extra memory | verdict |
| --- | --- | --- | --- |
| `fork` and copy on write | copying the page tables; then a 2 MB copy at each first write | the whole table within a second, because writes are uniform | no; and a simulator cannot run it |
| copy each 2 MB block at its first write | 0.1 ms for each of 1,200 blocks, nearly all in the first batches | the whole table | no |
| a fuzzy scan, with absolute values in the log | none | none | the log grows by a balance and a count per account touched |
| old values in a side map | the map's resizes | 40 bytes per account touched | possible |
| **write the old value straight into the snapshot, and flag the account** | none | one bit, in the account's own cache line | chosen |

Rows then arrive out of order, which costs 4 bytes of index each. Accounts that are still as the genesis
file has them are skipped, and the addresses of genesis accounts are never written again.

## Locks

An equivocator's locks stay for good: 5,000 a second at each validator. A normal lock lasts milliseconds.

- A recent lock is a pointer into its batch, so locking copies nothing. One stuck lock would then pin a
  whole batch, so after a second it moves to the lock archive, and memory keeps its id and entry number.
- A flag in the account says whether either map must be consulted, so an honest transfer never looks at
  the map of old locks, whatever its size.
- The lock archive doubles as the relay's queue of abandoned transfers, by cursor.
- First plan: rebuild the map of old locks by scanning that archive at start-up. Its length grows with
  history, so the map entry became part of the account's snapshot row.

## Deferring, and being far behind

After an outage, many transfers of a live batch can be applied and the rest cannot. Applying just those
would split each batch into records with new ids, each with 2 KB of votes and a hash for every omitted
leaf, and all 39 other relays would fetch them. So a live record with more than 8 blocked transfers among its first 256 is
declined whole, and left to catch-up in archive order.

A mode in which such a validator also refuses to vote was at first dropped: 17 withheld
certificates would let an attacker switch it on at 13 honest validators. Gateways prefer other voters
instead, and can always ask it anyway. That was not enough ([separate-machines.md](separate-machines.md)).
