# Two devices both paid one key

**Symptom.** Two devices got the same payroll and run id, and the same order with one idempotency key. A salary of 4,200 was paid as 8,400, and the order of 20 as 40, with exit code 0.

**Cause.** Keys are local to a store, and no transfer named them.

## Options

| option | why not |
| --- | --- |
| Confirm every payment that equals an output of another device | Two phones could not buy the same item. |
| Only those with a memo and payroll rows, for 20 days | One key without a memo is still paid twice, and two orders with one memo need a confirmation. The wallet's rules also have no Unix time. |
| A Bloom filter of the keys in the seed | The seed has 16 bytes, which must stay secret, for up to 4,096 payments. |
| A new transfer kind with a hash per output | Every validator, gateway, indexer and payee would have to upgrade first, and each output would grow. |

## Fix

The nonce or seed carries 16 bits of a hash of the key or, for several payments, of their keys' common prefix ([layout](../../docs/reference/wallet.md#one-key-on-two-devices)).
A device stores each output that it follows under that tag. An equal payment whose key matches needs a confirmation. A device proposes a payment only after it has the
certificates of all earlier slots, so of two simultaneous ones the second sees the first.

A match is not a receipt: with 16 bits, that would confirm an unpaid order once in 65,536 equal payments.

A payroll's keys end with an index in each store's own order, so a file with reordered rows would have escaped. All rows of a run therefore have one name.

The scenario above now pays 4,200 and 20, and the second device exits with code 11.

## Payrolls under another run id

The tag alone was a regression for a restored store and its original. Release 0.4.0 stopped the original with exit code 9. As a device it followed, and paid the same file
under the run id `may` after `2027-05`: 8,400 for 4,200, with exit code 0. A corrected amount under the same run id was paid on top of the first.

A device already stores each certificate that it follows, and the command line has the validators' time. So a payroll reads those of the last 20 days, and asks for
`--allow-repeat` for an equal row, or an address that a transfer with the run's tag has paid. The store's format is unchanged.

The wallet does not do the latter for single keys: after 10,000 payments of another device to one shop, 14% of the new keys would match a tag.

## Cost

- Distinct keys collide with a probability of 2^-16 for each earlier equal payment of another device, which costs a confirmation.
- A transfer of several keys matches every key with their prefix, which is empty for random keys. An equal output then needs a confirmation. The alternative, ignoring such
  transfers, pays a retried order twice in silence.
- A nonce has no random bits left, and a seed 88 instead of 112. Whoever guesses a single payment can confirm that from its id with 2^16 hashes instead of 2^32, and with one if
  the guess has the key. Keying the tag with a secret of the account would only restore 2^16, a few milliseconds. Devices would have to derive that secret from a signature,
  and a signer with randomized signatures would then silently lose the check for repeats. Only a longer nonce, in a new transfer kind, hides a guess.
- A device stores one entry for each output of the others.

## Not fixed

The nonce of a numbered device of 0.4.0, and one in 256 of 0.3.0, looks like the tag of another key. [A checksum](random-bytes-look-like-a-key-tag.md) excludes that for seeds, which keep 64 random bits.
