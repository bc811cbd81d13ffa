# The account table

## Problem

40 million accounts in at most 100 bytes each, two random lookups per transfer, and no pause when the
table grows. Archives and the log also need a small, stable index for each account.

## Comparison

`experiments/account-table`, 40 million random addresses with 32 bytes of state, 4 million uniform
lookups in batches of 2,000, one thread of an otherwise idle 32-core AMD EPYC virtual machine, six runs:

| table | ns per lookup | bytes per account | longest insertion | stable index |
| --- | --: | --: | --: | --- |
| hashbrown with foldhash | 202 to 311 | 109 | 0.8 to 6 s | no |
| indexmap with foldhash | 275 to 350 | 148 | 2 s | yes |
| **ours** | **99 to 121** | **78** | one shard split of 2 MB; not timed here | yes |

The choice was made from earlier microbenchmarks (hashbrown 102 ns, prefetched linear probing 51 ns, both
with huge pages), and this comparison was run after the table was written. Both figures doubled here.
That our table would reach 51 ns was a wrong guess: it takes two dependent cache misses, not one.

## Decision

Both libraries miss the memory limit and stop for a second to grow, and neither can prefetch. Ours keeps
accounts in 64-byte lines in creation order, under an extendible hash index of 8-byte entries.

Options for growing the index, compared on paper:

- One table with incremental migration: the first thousand insertions into the new table fault in all
  of its huge pages, about 50 ms in total.
- A fixed number of shards that double: small shards get no huge pages, and large ones pause.
- Shards of exactly one huge page that split alone (chosen).

Storing accounts in the hash table itself would save one miss, but at a load of 0.75 it needs 85 bytes
per account just before it doubles, and accounts would move.
