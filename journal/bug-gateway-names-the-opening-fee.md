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

**Regression.** A model that reviewed the fix paid 6,000 new recipients with a parsed network file. The wallet signed 1,904 payments without
their fees, which blocked the account for hours. Python's test fixture had hidden that by changing to the file's bytes. A gateway can imitate a
parsed file exactly, so its fee still cannot be paid. Instead, no wallet opens with a mapping that has endpoints and charges a fee, and the error names
the remedy. A forged body thus chooses only between that error and no fee. The fixture parses the file again, except in the three tests that pay a
fee, and `test_parsed_network_file_with_a_fee_opens_no_wallet` shows the error.

**Cost.** On a network with a fee, a program that parses the file itself opens no wallet until it calls `Network.load` or `Network.parse`. The id still does not cover
the fee, so the file must come from a trusted source: covering it would change the id of every existing network.
