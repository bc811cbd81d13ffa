# The cost of wallets' traffic

## Problem

In `wallets` the generator took 197 µs for a `"wallet"` payment against 26 for a raw one, and the gateways 64 against 37. On separate machines `cluster-wallets` settled
69,000 of 200,000 payments/s, and 179,000 without its reads. Validators spent more time on single signatures than on verification.

The cause of that collapse was the balance read. A preflight proved only an exact state, and its reader otherwise sent a read that every validator signs singly. An account is
"busy" if it gets a credit between the guess and the proof, so **lag made more accounts busy**, and their reads made more lag.

## Reading a busy account

| option | result |
| --- | --- |
| A range around the guess | Rejected: a gateway could show any balance within it, and a merchant's range is thousands of credits wide. |
| One signed read of all busy addresses | Rejected: each client would get the others' addresses. |
| A Merkle root of all read states in each answer | Rejected: one differing state changes a validator's root, so every read would need 14 paths. |
| The same root over only the reads whose guesses failed | Chosen: [`Report`](../docs/reference/protocol.md#preflights). The gateway uses it as its last correction, so a client needs no further round trip, and gets the same medians as before. |

A batch with a report adds 33 bytes to each answer of all its proofs. A gateway sheds reports beyond 48 MiB/s, and counts their requests as unproductive.

## Other changes

| change | why |
| --- | --- |
| A first guess from one unsigned read | The client's guess was always refused, which cost every validator a leaf and a hint. |
| Partial batches for reads and recipients | They need f + 1 acceptances, so 17 of 27 validators get them, and no lagging one. An absent recipient takes a second batch. |
| A local key does not verify its own signature | That check was meant for an HSM. With the key's derivation, for every action, it was over a third of the generator's samples. |
| Preflights share frames | Each had ended its frame, as an operation that a gateway might not know. |
| Recipients are checked at the payer's gateway | The recipient's ranking opened a second connection, and sent all of a merchant's payers to one gateway. |
| One answer list for equal signers | Lists were keyed by the acceptors, so equal lists were sent and verified repeatedly. |
| The generator sends first preflights in bulk | A task for each request missed the cache on its future, timer and channel. Tasks remain for failures and for `"sdk"`. |

## Results

`wallets` at 30,000 payments and 18,000 reads per second, with 10 validators of which 3 are down, 2 gateways and a million accounts. Everything shares 10 cores with IFMA, beside
compilers that load the machine, and builds after the first lack LTO. Each of the first four rows is **one run**. The first had saturated the cores, which enlarged its batches and lowered the gateways' cost.

| build | generator, µs per payment | gateways, µs | `finality` p99, ms | `retail` p99, ms |
| --- | --: | --: | --: | --: |
| Before | 115 | 31 | 798 | 1,389 |
| The last five changes but the bulk path, with shared verification and fewer threads | 77 | 46 | 107 | 219 |
| Also the bulk path, guesses and reports | 54 | 47 | 76 | 140 |
| Raw clients | 30 | 41 | 31 | 31 |
| The final build, two runs | 50, 51 | 44, 44 | 130, 77 | 253, 136 |
| Raw clients, alternating with those | 25, 25 | 35, 39 | 92, 29 | 92, 29 |

With 40 validators of which 13 are down, 15,000 payments and 19,500 skewed reads per second saturate those cores. From the second row's build to the third's, the generator's cost
fell from 102 to 60 µs, the gateways' from 81 to 59, and their traffic from 13.9 to 11.7 kB per payment. With 10 validators and 100 ms of delay to a needed one, the reads' p99
fell from 1,017 to 646 ms. These are single runs too.

Partial batches, at half that rate with 40 validators, in two alternating runs: the gateways sent 11.6 and 11.3 kB per payment instead of 12.2 and 12.6. CPU time and latency differed less than
the runs did (`retail` p99 of 339 and 260 ms against 546 and 161). Their relief of a slow host is not measured alone.

With all these changes, one run of `cluster-wallets` on separate machines settled 145,000 payments/s, and its validators' profiles had no single signatures for reads.

## What remains

Both profiles are now flat: copying and allocation take 11% of the generator and 15% of a gateway. A payment with its 1.3 reads sends each validator about 230 bytes of preflights, of which
120 are addresses. [Prefixes](preflight-prefixes.md) have since removed a part of those. A delivery that one needed validator refuses still uploads its certificate, within a gateway's 1,000 per second.
