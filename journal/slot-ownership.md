# Slot ownership

**Problem.** [Every store agreed on every transfer](every-store-is-a-device.md): a preflight and two proposals before the transfer, and each validator signs each proposal singly.
The option `exclusive` skipped that, but a second store that paid at the same time could then lock the account. A wallet was either safe or fast.

**Decision.** A certified transfer with a claim gives the next slot to its author, who signs without an agreement. Any other store first fences that slot by the steps of an
[expiry](../docs/expiry.md). The option is deleted. [docs/wallet.md](../docs/wallet.md#slot-ownership) has the rules.

The store keeps one number: how many of the last transfers it has built, up to 3. A generated key starts at 3. The last certificate and that number decide the access, so an owner's payment writes nothing more.

## The rules

`crates/model/src/ownership.rs` checks them with four validators, a liar, and three stores (109,139 states) or two and a copy (143,948). Removing any of its twelve rules gives a counterexample.
The model has no disk losses. The simulator has them, with a generator and an importer of one key: without the fence, seed 129 signs two transfers.

| tempting shortcut | counterexample |
| --- | --- |
| The store that fences owns the next slot | A cancellation names no author, so the former owner takes the slot for shared. |
| An owner keeps its ownership through its own expiry | The same. |
| A store that lacks the previous certificate just agrees | The owner is in no ballot. |
| An import of an empty account needs no fence | The generator signs for slot 0 after the first credit. |
| An owner decides alone between cancellation and confirmation | A fencing store takes the other decision, and neither gets a quorum. |

## The claim's bit

The transfer format [cannot change](bug-random-bytes-look-like-a-key-tag.md), and a nonce has four bytes. These shares are computed.

| option | cost |
| --- | --- |
| A second marker byte | A device repeats one in 255 payments of a default 0.4.0 store. |
| A bit of the device number | A backup under 0.4.0 follows its newer copy instead of stopping, and chosen numbers from 128 break. |
| A bit of the key tag (chosen) | A distinct key matches once in 32,768 instead of 65,536. That asks for more confirmations, and never for fewer. |

Half of the single transfers of a numbered 0.4.0 device then look like claims. That gives no store a slot, because only a store that has built three transfers owns one. But the fence's
cancellation would stop that device, which cannot decode it. So the numbers 1 to 15, which people choose, never claim, and a restore draws from 16. Two phones now collide once in 240 instead of 255.

A store with a chosen number never claims. Its peers may run 0.4.0, which agrees but does not fence, and such accounts were safe before. It also gives the SDKs a mode that protects copies without a new option.

## Result

The median of 100 sequential payments of one open Python wallet on SQLite, in ms, in three alternating runs. The devnet had four validators and under ten accounts, with TLS and fdatasync. It was an
optimized test build on ten idle cores, and shared its disk with other tests, which explains the drift.

| wallet | requests | ms |
| --- | --- | --- |
| With a device number, as every default wallet was | 4 | 85.7, 70.6, 46.1 |
| Default | 1 | 29.2, 17.6, 10.5 |

With the same build and cores, four validators, two gateways and 400,000 accounts, `bench` finished all of 20,000 `"wallet"` payments per second for 6 s, three times. Each took one preflight
and one submission, and no proposal. Their p99 was 196, 173 and 48 ms, against 105, 93 and 29 ms for `"raw"` payments in the same runs. The highest rate is not measured.

## What it costs

- A copy of an owner is an owner until it sees the original's next transfer. `known_issue_undetected_copy_of_an_owner_signs_a_second_transfer` shows it. No rule of the protocol can tell the two apart
  without a round trip that leaves a trace, which is the agreement. The command line therefore always agrees.
- A store that joins needs nine round trips for its first payment, and uses a sequence number for the cancellation.
- An owner that never pauses can starve another store: a refused revocation leaves no trace.
- An open owner signs at once, so during an outage `pay_with_timeout` ends as `Timeout` rather than `NotSent`, as in 0.4.0.

## Wrong guess

A restore behind a gateway gets no certificate from the validators, so it would always have fenced, even an account that never claims. The import of the history now also stores the last certificate.
