# A withdrawn or substituted gateway key read all history

**Found by** two models that tested the operator's tools, and from a limit in `gateway-entries.md`. Validators show every transfer to the gateways of their network file.

| symptom | cause | fix |
| --- | --- | --- |
| In a file from 0.2.0, `genesis update` kept a withdrawn gateway, and succeeded | It asked whose each gateway was only if the descriptor had one | It always asks |
| In such a file, a descriptor with another operator's gateway endpoint removed that gateway | An endpoint identified the owner | That rule is deleted |
| `genesis verify` with some descriptors passed a substituted key | It allowed one unknown gateway for each missing descriptor | That rule is deleted |
| Repeating `genesis build` listed a withdrawn key again | It compared only the network id | It refuses a file with newer entries |
| After one descriptor from a clock a year ahead, no key could be withdrawn for a year | The signed time was trusted | Future descriptors are refused, and the error says how to clear a future entry. Replacing one automatically was undone: a review restored a withdrawn key that way, with a clock 20 minutes behind |
| A key with an altered `validator` field passed `verify`, and survived its withdrawal | Nothing checked that field | It must name the descriptor's validator |
| `verify` did not show an added indexer | It printed no URL | It prints those of indexers and gateways |

`update` also replaced a symbolic link, dropped the file's mode, and accepted another operator's name or endpoint. `set-fee` shares the corrected writer.

**Tests:** `crates/cli/tests/cli/genesis.rs`.

**Cost:** `verify` needs the descriptor of every operator with a gateway, or `--gateway-key`. `update` of an old file needs `--previous-gateway` more often.
