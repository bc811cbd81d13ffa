# A wallet could not pay, receive or restore

**Found by** a model that tested the wallet.

| trigger | cause | fix | test |
| --- | --- | --- | --- |
| A silent indexer | Four lookups of 15 s outlasted each command, and `--allow-repeat` covered only transfers that were already missing. | Lookups time out after 4 s without progress, at all indexers at once. The option always confirms its keys. | `confirmed_payment_of_a_device_does_not_need_a_silent_indexer` |
| A clock that is wrong by an hour | History queries had the local time. | After a 401 the wallet signs for the validators' time. The indexer's own would let it collect future credentials. | `refused_credential_is_signed_again_for_the_time_of_the_validators` |
| The same, with only gateways in reach (found by a model that tested the clients) | Only a direct state query signed again. | So does one through a gateway, for that slot alone. | `wallet_with_a_wrong_clock_pays_through_a_gateway` |
| 64 receives during an outage | The command failed before any delivery ended. | It delivers the stored certificates, and tries again. | `receive_delivers_the_certificates_of_an_earlier_outage` |
| One command with another network's file | Opening stored the id. | The first state that depends on the network does. | `unanswered_payment_does_not_bind_the_wallet_to_a_network` |

**Cost.** Correcting the clock needs direct connections to a quorum.

**Not fixed.** A wallet whose fee settings differ from the validators' signs a transfer that waits for their allowance; see
upgraded-wallet-store.md.
