# A gateway took a wallet's balance as an opening fee

**Found by** a model that tested the SDKs. A wallet built its network from `/v1/network` and compared the id. The gateway named its own
`fee_account` and omitted `network_id`, and a payment of 1 also paid it 999.

**Cause.** The SDK dropped the fee only if the body had `network_id`, so the body decided whether it was trusted.

**Fix.** Every mapping or object loses its `fee_account`. Only a network file's bytes or text have one. A second constructor for the
body would have left existing programs exposed.

**Other values that the gateway can choose.** The id covers the name, prefix, genesis and validators. A false `epoch` or gateway URL only
makes requests fail. A false indexer gets history queries, which a listed gateway can read anyway, and its answers no longer remove
a payment (bug-stored-payments-deleted.md).

**Test.** `only_the_bytes_of_a_network_file_name_a_fee_account`.

**Cost.** A program that parses the file itself pays no fee until it calls `Network.load` or `Network.parse`. The id still does not cover
the fee, so the file must come from a trusted source: covering it would change the id of every existing network.
