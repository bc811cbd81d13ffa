# Refused sets in vote lists

## Problem

Replays and overdrafts share batches with payments, and every honest vote refuses the same indexes. A certificate held q copies of that set, which
grows with the batch, which grows with queueing. With 10 validators on a limited link, certificates grew from 1,150 to 3,100 bytes and kept the link full.
A prototype that only wrote the set once took the p99 after a transient from 5.4 to 6.2 s down to 188 to 219 ms. The final code was not measured in that way.

## Encoding

| option | verdict |
| --- | --- |
| A table of sets before the votes | A new grammar. Archives, logs, snapshots, indexer and wallet stores, files and JSON would each need a version and two decoders, in three languages. |
| "The same set as the previous vote" | Liars between honest signers bring the copies back. |
| Votes sign a hash of the set | It would also save hashing the set q times, but old signatures must verify for ever, so there would be two statements. |
| **A reference to the n-th distinct set, in the unused range of the run count** | Chosen. The old form is a subset of the grammar, so one decoder reads everything. |

A repeated set costs 2 bytes, and an empty one still costs 1, so a batch without refusals has the bytes that it had. The encoder is canonical. The decoder also accepts
the fully expanded form, and no mixture of the two. That is the one exception to "each value has one encoding", and the fuzzer's check allows only that substitution.

An SDK wallet of 0.2.0 cannot decode a reference. It would fail only when its batch had a refusal, and then report a timeout for a final payment.
So HTTP clients state their version in a header, and get the expanded form without it.

## Memory and time

An `IndexSet` keeps its last run inline and the others behind an `Arc`. Extending a run needs no atomic operation, and a clone or a decoded reference allocates
nothing, which bounds the decoded size by the encoded size. `Arc<IndexSet>` in the vote would have allocated for every empty set.

`get_certified_indexes` decremented a counter for each refused index of each vote. A retry's vote refuses all but a few of up to 4,096 leaves, so it now
sweeps the run boundaries of the distinct sets, weighted by their votes.
