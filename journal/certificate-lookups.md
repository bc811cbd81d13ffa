# A certificate lookup decodes one block

## Problem

Each replayed payment that a gateway has not cached costs a validator a lookup. In a profile of the [replay](../experiments/validator-replay/README.md)
(one validator of 40, 4 cores, 16 million accounts, records of 333 transfers), the worker spent 120 µs on each. Half of that decoded every
transfer of the record and restored its addresses, at two cache misses each. Hashing the block of 64 was the next cost.

## Options

| option | verdict |
| --- | --- |
| Store each block's byte offset in the archive | A new format, and the block of a slot is still unknown. |
| Store the leaf index in the account's row | The row is full. |
| **Skip transfers until the slot appears** | Chosen. It compares account indexes, allocates nothing, and reads every stored archive. |
| Cache a cover for each block of 16 | By calculation 10 bytes per transfer, and 32 more for each refused leaf. |
| **Cache only each block's root** | Chosen: 2 bytes per transfer. The record's own cover has the nodes of refused leaves, and the upper tree takes 23 hashes. |

The state machine also copies one level of the tree, where it computed a cover for each block.

## Figures

The lookup worker's samples were 2,025, 2,014 and 1,992 before, and 975, 890 and 932 after: 120 and 55 µs per lookup. Of the rest, the scan takes 6 µs, and the kernel
11 µs for two reads and the wake-up. No other function has more than 3 µs.

We expected 25 µs. The difference is work that does not depend on the block: decoding 27 votes and a cover of about 100 hashes, the
checksum of 10 KB, and allocations, all in a cold cache.
