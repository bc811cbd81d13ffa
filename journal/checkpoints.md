# Checkpoints

## Problem

At the peak a validator archives about 400 GB a day, and could delete none of it: a peer with an empty disk had no other source of
state that it could verify. Validators apply certificates in different orders and are never at the same point, so no two snapshots are
equal. The targets, with 40 million accounts outside the genesis at 200,000 transfers/s, were 60 core-seconds and 15 bytes of memory per
account for one checkpoint, and a payment p99 within 1.1x meanwhile.

## Naming a cut

A cut is a next sequence for each account. The sizes below are calculated, for one signer. The publisher sends them to 39.

| encoding | size | why not |
| --- | --- | --- |
| Sequence deltas in the row order of a base checkpoint, and new senders by address (the first design) | 40 MB, but 1.3 GB without a common base | A publisher can keep f honest validators from holding the base, and the first checkpoint of a large network has none. Both sides also read 1.6 GB of base rows |
| Salted hashes of addresses, with sequences | 200 MB | 8 GB from one publisher |
| The senders of the last 30 s, by address | 200 MB | The same, and it assumes that no signer lags more |
| **An archive position and a transfer count** | 0.5 MB of record ids | Chosen |

The signer starts from its own state at the start of the turn, and adds the publisher's records from the last one backwards until the
count is reached. So a lagging signer reads further back, and nothing is sent for idle accounts. The price is a delay of 10 s before
publishing, in which the publisher learns what the signers had, and clocks within about 5 s.

## Signing rules

The first design stored the last signed cut and the state at the end of a recovery, and compared each new cut with both. One stronger
rule replaces that: the cut includes the signer's own state at the start of the turn. It needs no stored record, because a signature leaves
only after the commit of the state that includes its cut. Signed rows without a certificate are discarded at a restart; nobody prunes
on a checkpoint that it does not hold.

`quorumpay-model checkpoint` has two transfers and the two cuts that hold one each.

| validators | disk losses | states | result |
| --- | --- | --- | --- |
| 4 | 2 | 1,232,330 | ordered |
| 4 | 3 | 6,753,800 | ordered |
| 5, 7 | 1 | | unfinished after 200 s or 8 GB; the model has no symmetry reduction |

Each of its seven rules has a counterexample at 4 validators with one loss.

## Computing the rows

| option | verdict |
| --- | --- |
| A snapshot, less the archive's tail | It writes and reads a snapshot for each turn, and copies every changed row on the state thread |
| The previous checkpoint, plus the archive since | It reads several GB for each checkpoint, needs 20 bytes per account, and never looks at the table that votes depend on |
| **Copy the live table page by page, and undo each page to the base from the archive** | Chosen. No copy-on-write, and 4,096 rows per step |

`checkpoint_cost` with 40 million accounts, on one thread of a 32-core virtual machine with a load average of 48 to 220, in virtual time.
Its files were on tmpfs, so the figures have no disk waits.

| sort | bytes per account | workers' CPU | state thread's CPU | its step at p99, and the longest |
| --- | --- | --- | --- | --- |
| Runs of 2^18, 4-byte indexes | 15.2 | 24.3, 31.0, 21.3 s | 0.52, 0.97, 0.61 s | 48 to 103 µs, 925 µs |
| Runs of 2^16, 2-byte offsets | 13.3 | 30.0, 29.0, 30.0 s | 0.80, 0.61, 0.82 s | 44 to 77 µs, 969 µs |

The second row's runs were concurrent, so the CPU times of the rows do not compare. With paced steps, signing came 76.5 s after the start
of the turn.

## Turns

A turn must hold the whole computation. If busy validators skipped turns, a publisher could split them into two groups that are never
free together. Holding a cut while a quorum claims to work on it fails too: liars then choose which honest turns are skipped. So a lying
publisher costs a turn, and 13 cost 6.5 minutes in a small network and up to 47 with 40 million accounts. An absent one costs none,
because every validator publishes and signers fall back to the next.

Wrong guesses:

- A plain rotation gave two of 40 validators the first turn of every interval. Skipping one in 11 turns had the same resonance; 43 does not.
- One turn length is not enough. Three real validators with 40 million accounts, on the overloaded machine, finished no turn: their
  low-priority workers ran for 31 s and waited 254 s for a core. Every eighth turn now allows six times as long; no
  run of that size has met one yet. With the workers set to normal priority, the three certified 40,000,001 rows (1.6 GB) 88 s into a
  turn, at 5,000 transfers/s and with the fourth validator stopped.
- While the benchmark opened those accounts, the turn length changed before any turn ended. That remains, because memory bounds how long such
  growth lasts.
- Turns of 2.5 µs per account, or 134 s, were too short beside the peak. In `cluster-outage-mixed`, 26 of the 27 running validators signed, the slowest missed each turn,
  and nothing was certified. With 5 µs the first turn succeeded. 13 lying publishers now cost 59 to 66 minutes, by calculation.
