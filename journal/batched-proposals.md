# Batched proposals

**Problem.** The command line, numbered devices, shared slots and expiries send two Paxos proposals for a transfer. Every validator verified and signed each alone, the gateway verified two
signatures of every answer, and so it admitted only 2,000 proposals per second.

**Decision.** Without a competing device, every acceptor has the same state after a proposal. So a proposal is a leaf of a [batch](../docs/reference/protocol.md#proposals) with the format of preflights, and its
acceptance means exactly that state. Any other state is a refusal, after which the device repeats the proposal alone. A repeat changes no acceptor's state, so no rule of the model changes.

| question | choice | alternative |
| --- | --- | --- |
| What a validator signs | The refused indexes | A Merkle root of its acceptor states covers contention too. But one contended account changes the roots, and every proof of the batch then needs 27 paths. |
| Who repeats a refused proposal | The client, or the HTTP handler, in the budget of queries | The driver would save a round trip, but let a client cause 40,000 single signatures per second. |
| Recipients of a batch | Every validator | A quorum and its spares: the second phase could reach validators that have reserved no room in the first. |
| Priority at a validator | That of a query, as before | That of a payment: proposals are free, and write to the log. |
| Release 0.4.0 | The old request and operation stay, as the slow path | |

## Results

`cargo run --release -p quorumpay-harness --example agreement_rate`, with 2 gateways and a million accounts, built without LTO. Clients, gateways and all validators share 10 cores with IFMA, on a busy machine.
Runs of 2 s alternated on one cluster, and these are all. The single proposals await all validators, which is how the example selects them.

| validators | open ballots | single, agreements/s | batched |
| --: | --: | --- | --- |
| 4 | 1,000 | 2,023, 2,015, 2,002 | 27,504, 26,228, 17,505 |
| 40 | 400 | 328, 372, 236 | 3,865, 3,859, 1,482 |

With four validators, the gateways' budget limits single proposals. The third batched runs are slower for a cause that is not traced: no slot is used, so the validators' tables keep growing.

**Cost.** A device that meets another's ballot, an accepted transfer, a pause request or a used slot needs one more round trip on the binary interface.
