# Slot ownership

**Problem.** [Every store agreed on every transfer](every-store-is-a-device.md): a preflight and two proposals before the transfer, and each validator signs each proposal singly.
The option `exclusive` skipped that, but a second store that paid at the same time could then lock the account. A wallet was either safe or fast.

**Decision.** A certified transfer with a claim gives the next slot to its author, who signs without an agreement. Any other store first fences that slot by the steps of an
[expiry](../docs/reference/expiry.md). The option is deleted. [docs/reference/wallet.md](../docs/reference/wallet.md#slot-ownership) has the rules.

The store keeps one number: how many of the last transfers it has built, up to 3. A generated key starts at 3. The last certificate and that number decide the access, so an owner's payment writes nothing more.

## The rules

`crates/model/src/ownership.rs` checks them with four validators, a liar, and three stores (109,190 states), two and a detected copy (144,029), or two and an undetected backup that only cancels (171,122). Removing any of its fifteen rules gives a counterexample.
The model has no disk losses. The simulator has them, with a generator and an importer of one key: without the fence, seed 129 signs two transfers.

| tempting shortcut | counterexample |
| --- | --- |
| The store that fences owns the next slot | A cancellation names no author, so the former owner takes the slot for shared. |
| An owner keeps its ownership through its own expiry | The same. |
| A store that lacks the previous certificate just agrees | The owner is in no ballot. |
| An import of an empty account needs no fence | The generator signs for slot 0 after the first credit. |
| An owner decides alone between cancellation and confirmation | A fencing store takes the other decision, and neither gets a quorum. |

## The claim's bit

The transfer format [cannot change](bugs/random-bytes-look-like-a-key-tag.md), and a nonce has four bytes. These shares are computed.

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

## Backups

A backup of an owner is an owner. `crates/wallet/tests/machine/backups.rs` has each case below.

### It reports a payment as unpaid

The newer copy's transfer is in no ballot, so the check for a newer copy cannot find it there.

| the check closes an owned slot | result |
| --- | --- |
| Never | The lock of a silent validator is completed by its relay, after `cancelled`. |
| If a validator is silent, and the wallet skips the agreement | Our first fix. The model refutes it in 2,277 states: a liar or a gateway holds the transfer, and all validators show no lock. The command line also skipped it for an SDK's store. |
| Always (chosen) | The first cancellation or expiry after an opening takes six requests instead of two, and a sequence number, unless the wallet has paid since. |

The slot is closed last, so that a visible lock or proposal still gives `indeterminate`. `not_sent` needs the same evidence, and a preflight never supplied it for a funded account.

### It signs a second transfer

**No rule of the wallet prevents this and keeps two round trips.** Take a reopened owner B, and two executions:

1. B has no copy, and every validator is honest and answers.
2. B is a backup. Its newer copy has signed T, sent it to f faulty validators, and stopped. They answer as in 1.

B has the same store and gets the same n answers in both. To pay in two round trips in 1, it must sign T' after the first, so it does in 2. A preflight changes no
validator's state, so the faulty ones can now deliver T to one honest validator ahead of T', and fall silent. With q = n − f, T' then lacks a vote, and no revocation
or confirmation gets a quorum. The model's rule `BackupSignsNothing` has this counterexample. Without a liar, a relay that forwards T while T' is in transit splits the validators too.
In any other order, one transfer is certified and the other copy stops.

| rejected option | why |
| --- | --- |
| Fence unless all n validators answer the preflight | It covers only silent validators. While one of 40 is down, every reopened owner would take nine round trips instead of two. |
| Agree after each opening | T is in no ballot. Only a fence finds it. |
| Make the preflight a durable promise, whose certificate lets a validator replace its lock | This escapes the proof, but is Byzantine Paxos for every transfer: a sync for each preflight, a ballot in the frozen transfer format, and validators that vote twice in a slot, which today convicts them. Not modelled. |

A store with a device number, which always agrees, is safe.

### It makes a cancelled payment

The cancellation of a signed payment leaves the same certificate as a fence by another store, after which an owner should sign its payments again.

| option | result |
| --- | --- |
| Always sign again | Our first choice. The backup paid a payment that its user had seen as `cancelled`. |
| An author in the cancellation | A slot would have several cancellations, which can split the validators. |
| Never sign again | Every fence would fail the payment that an open phone is making. |
| Keep the payment queued until a confirmation | It would block all later payments of an ordinary phone. |
| Sign again if the call is repeated after the opening | `wallet resume` repeats every stored payment, so the backup would pay silently. |
| **End the loaded payments as `indeterminate` if the cancellation may precede the opening** | Chosen. Their keys are free, as after a cancellation, so one repeat pays. |

A quorum without a revocation, or without an accepted decision, proves that a slot's cancellation and all later ones follow the opening. A store that had the revocation and has the
decision was only interrupted, so one wallet alone never needs a repeat. The cost falls on a device that is closed with unfinished payments while another closes a slot. In the first seed of
`three_phones_pay_each_key_once_in_any_interleaving`, which reopens a phone after one in 30 actions, that was 2 of 30 payments.

The cancellation of an unsigned payment may send nothing, so no backup can learn of it. Closing a slot for each would need the network and a funded account, and that case remains.

## Wrong guess

A restore behind a gateway gets no certificate from the validators, so it would always have fenced, even an account that never claims. The import of the history now also stores the last certificate.
