# The indexer's partitions

## Problem

One indexer has to store every transfer. The target was four partitions that ingest 2.5 times as much as one, on the same cores each. They reach 1.8 to 2.1 times.

## Listing them

| option | verdict |
| --- | --- |
| A table in the network file | Release 0.4.0 refuses a file with an unknown key. Webhooks, the SDKs' `indexer_urls`, `--indexer` and `genesis build` would each need a second form |
| `#partition=0000-3fff` at the end of a URL | Chosen. It works wherever a URL does, and only that URL fails in 0.4.0 |

The hash is the start of the public key, so the selection computes none. Whoever searches keys can choose a partition, which SHA-256 would not prevent either.

## A set across partitions

`VerifiedFeed` runs one reader for each range between the partitions' ends, and joins their cursors. It also divides at the ends of a stored cursor's ranges. So it never
merges two cursors, which it cannot read, and the price is a connection for each former range.

- No event precedes the first one of every range. Otherwise a cursor would have no part for a range that is down, and a restart would skip its payments.
- The reads outlast a call. If each call started them anew, the events of a busy range would restart the connection and the timeout of another for ever.

## Pruning

A partition acknowledges as a filtered store, so the validator's rule is unchanged: it waits for each, and needs a whole copy or an explicit limit too. Accepting ranges that
cover all hashes would be a new rule, and was not built.

## Senders of other partitions

Duplicates are detected by slot, so a partition tracks every sender that pays one of its accounts. It sees only a quarter of such a sender's sequences. The first version listed the
others in the sender's gap as not expired, which grew for ever. The profile showed it as a B-tree in the snapshot and in the expiry, and the CPU time rose from 2.7 to 3.0 µs within 18 s.

Such a sender now has only the end of its expired sequences, and the mask of its newest 64. An older unknown sequence below that end may be new or expired. Indexing it could credit a payment
twice, so it is dropped and starts a comparison, which counts it as missing if it was new.

The repair of format version 3 takes a recipient without expired credits as proof that a transfer was never indexed. A partition counts none for foreign recipients, so an export
would have indexed expired transfers again. Partitions skip that repair.

## Measurements

The `ingest` example, with one reserved core of an AMD EPYC virtual machine for each indexer, 40 scripted validators, a million accounts, a retention of 4 s and a backlog. Runs alternate, and take about 20 s.

| version | one indexer | four partitions | ratio |
| --- | --- | --- | --- |
| First, one shorter run | 185,000/s, 5.0 µs | 328,000/s, 3.0 µs | 1.8 |
| Without the lists of foreign sequences | 193,000/s, 5.1 µs | 380,000/s, 2.6 µs | 2.0 |
| The same again | 216,000/s, 4.6 µs | 386,000/s, 2.6 µs | 1.8 |
| The same again | 164,000/s, 5.8 µs | 345,000/s, 2.8 µs | 2.1 |

Both versions keep the verified tree instead of hashing a selection again, and build no credit or date entries for foreign accounts. Those were not measured separately.

A partition does three kinds of work: all downloads and verifications; 44% of the log, the senders and the ids, since 1 − (3/4)² of the transfers touch it; and 25% of the rest. The
second kind alone bounds the ratio at 2.3, and the first lowers it. A selection also needs Merkle hashes for the omitted leaves, so a stored transfer takes about 130 bytes of log instead of 87.
More would take validators that filter records, which moves work to the machines that limit payments, or more partitions, which were not measured.

## A partition that is down

Webhooks slept for 1 s after each error of the feed. A refused connection fails at once, so the other partitions were read for one event per second: with two partitions, 40 accounts and one partition
killed, about 3 payments/s arrived, and a new one had not after 30 s. The delay is now inside the failed range's read, and callers have none.
