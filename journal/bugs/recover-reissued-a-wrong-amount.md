# `issuer recover` reissued twice, too little, or withheld a transfer in silence

**Found by** a model that tested release 0.5.0.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| After a key change and a restore of the treasury, an operator who followed the messages paid 100 twice. Without the key change, one reissue counted twice. | `--earlier-reissues` stood for both the former treasuries and the transfers that the wallet lacked, and no user could see where those ended. | The command reads each of the treasury's sequences, from the wallet or an indexer, and fails at a gap. The option is only for former treasuries, and an error where there is none. A sum above the stranded amount is an error. | `killed_repeated_and_restored_recover_reissues_once`, `new_treasury_counts_the_reissues_of_the_former_one` |
| It reissued 9 of 99, and the 90 of a half-locked transfer could no longer be permitted. | It seized without reading the locks. | It freezes first, and stops at an open transfer. Each result shows what is withheld, and `seize` lists open transfers before anyone signs. | `locked_account_gets_back_all_but_its_higher_transfer` |
| It seized, and then failed for funds with "nothing was signed". | The treasury's balance was checked only by the payment. | It checks first, and a failed payment says that the account is seized. | `two_devices_of_the_treasury_reissue_once` |
| A purchase with a reissue's memo reduced the reissue. | Any output with the memo counted. | Wallets refuse that memo, unless the idempotency key is a reissue's. One counts only after a reservation that no other account's reissue explains. | `payment_with_the_memo_counts_only_after_a_reservation` |
| A second draft replaced the proposal file that `--keep` needs. | Proposals were not among the protected files. | No output replaces one, except a draft with the same orders, or a configuration after a configuration. | `frozen_wallet_keeps_its_payment_until_the_unfreeze` |

## Wrong guesses

- Matching each reissue with the reservation of its exact earlier sum looked stricter. But a sum may include a former treasury's, or a wrong figure that an operator gave, and a reissue that does not match would be paid again.
- A seizure that permits one transfer would release a withheld amount. A proof from a quorum without that lock has not subtracted it, so the treasury may have reissued it already.
- Validators now keep the earlier configurations, which show whether the treasury has changed. A repeated `seize` would hide that behind a newer order, so it gets version 0.

## Cost

`recover` takes one more order, the freeze. A restored treasury downloads and verifies its earlier transfers in each run.
