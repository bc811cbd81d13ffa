# The nonce is too short to tell every two stores apart

The known issues of release 0.5.0 listed these. A transfer of one output has 8 bits for its device and 15 for its key, and [no bit is free](payment-has-the-tag-of-a-run.md).

| case | why no rule of the wallet removes it | test |
| --- | --- | --- |
| Two copies propose equal payments at once, under keys with one tag. Both get the receipt of one payment | The two transfers are the same bytes, as they are if a backup repeats one key, which must succeed. There are more keys than nonces | `known_issue_two_copies_get_receipts_for_one_payment_if_their_tags_collide` |
| Two restored stores draw one of the 240 numbers, and one stops with `needs_restore` | Stores that have not paid cannot see each other's numbers. Nothing is paid wrongly, and a second restore draws again | None |
| A random nonce of release 0.3.0 or 0.4.0 looks like the tag of another key | It is the same bytes as that key's nonce. Distrusting every nonce would need a confirmation for each equal payment of two devices | `known_issue_device_repeats_one_in_256_transfers_of_an_unnumbered_wallet_of_0_3` |

A transfer kind with a longer nonce would remove the first two, and would stop every payee of 0.5.0.
