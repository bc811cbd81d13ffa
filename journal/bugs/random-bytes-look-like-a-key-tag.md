# Random bytes of an earlier release looked like a key tag

**Symptom.** A device paid an order again that a numbered device of 0.4.0 had paid, and one in 256 of a store of 0.3.0.

**Cause.** Such a transfer has the marker `de` and then random bytes, which read as the [tag](two-devices-pay-one-key.md) of another key.

## Transfers with several outputs: fixed

A seed has a checksum of 24 bits. Without it, the transfer has no tag, so every equal payment needs a confirmation. A seed of 0.4.0 passes with a probability of 2^-24, and one
of 0.3.0 with 2^-32. That covers batches, payrolls of several rows, and payments with an opening fee. Test: `device_repeats_no_batch_of_an_earlier_release_that_has_the_marker`.

The seed keeps 64 of its 88 random bits. A constant would let a payee find the seed from its salt with 2^64 hashes. The checksum covers all outputs, so that takes
2^64 hashes for each guess of the other outputs, up to the earlier 2^88. A checksum by proof of work would keep all 88 bits, but cost 2^24 hashes per transfer.

An equal payment after a batch of a 0.4.0 device now needs a confirmation even under another key. Devices of this release are unaffected.

## Transfers with one output: no fix in this format

A follower sees only the slot, the output and a nonce of four bytes. A store of 0.3.0 can draw every nonce. So for each nonce that this release writes, there is a run in which
0.3.0 wrote it for the follower's key. The follower must either pay twice in that run, or ask for a confirmation of a distinct payment in the other.

Release 0.4.0 alone covers all nonces too: its numbered devices have `de` as the second byte, and its other stores every other value. A marker only moves the error:

| second byte | 0.3.0 | 0.4.0, numbered | 0.4.0, default | other cost |
| --- | --- | --- | --- | --- |
| `de` (kept) | 1/256 | all | none | |
| Another value | 1/256 | none | 1/255 | Equal payments of devices of the two releases need confirmations. |
| `de`, and 8 of the tag's 16 bits as a checksum | 2^-16 | 1/256 | none | A distinct key matches once in 256 for each earlier equal payment: 76% after 365 of them. |
| `de`, and only device numbers from 128 have tags | 1/512 | only those numbers | none | Each device changes its number, so its backup under 0.4.0 follows it instead of stopping. |

The shares are those of the transfers that can be repeated, and are computed. Another value was tried, and failed
`device_repeats_no_payment_of_an_unnumbered_wallet_of_0_4_whatever_its_second_byte`. It would add a double payment under default settings, which 0.4.0 excluded, to remove one that needs
explicit device numbers and that 0.4.0 has too. A later flag in the second byte, such as a claim of the next slot, has the same cost of 1/255, so the [claim](../slot-ownership.md) takes a bit of the tag.

Only a new transfer kind, which no earlier release writes, separates the runs. With a nonce of 11 bytes, which still fits two SHA-256 blocks, it would also
hide a guess of the payment behind its id. Release 0.5.0 cannot sign one: the decoder of 0.4.0 rejects every kind above 1, and wallets upgrade one at a time, in any order.
The first upgraded payer would stop the feed of each payee that has not upgraded, and the other devices of its own account. That needs two releases, of which the first only verifies the kind.

So `known_issue_device_repeats_one_in_256_transfers_of_an_unnumbered_wallet_of_0_3` remains; its transfer is also one of a numbered device of 0.4.0.
