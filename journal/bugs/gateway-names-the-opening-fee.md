# A gateway took a wallet's balance as an opening fee

signed-opening-fee.md replaces this fix, and closes what it left open.

**Found by** a model that tested the SDKs. A wallet built its network from `/v1/network` and compared the id. The gateway named its own
`fee_account` and omitted `network_id`, and a payment of 1 also paid it 999.

**Cause.** The SDK dropped the fee only if the body had `network_id`, so the body decided whether it was trusted.

**Fix.** Every mapping or object loses its `fee_account`. Only a network file's bytes or text have one. A second constructor for the
body would have left existing programs exposed.

**Other values that the gateway can choose.** The id covers the name, prefix, genesis and validators. A false `epoch` or gateway URL only
makes requests fail. A false indexer gets history queries, which a listed gateway can read anyway, and its answers no longer remove
a payment (stored-payments-deleted.md).

**Test.** `only_the_bytes_of_a_network_file_name_a_fee_account`.

**Regression.** A model that reviewed the fix paid 6,000 new recipients with a parsed network file. The wallet signed 1,904 payments without
their fees, which blocked the account for hours. Python's test fixture had hidden that by changing to the file's bytes. A gateway can imitate a
parsed file exactly, so its fee still cannot be paid. We first refused to open a wallet with a mapping that has endpoints and charges a fee. That
broke programs for 0.3.0 that never owed one.

Such a wallet now opens and reads its recipients. Only a payment that needs a fee fails, unsigned, with an error that names the remedy. A forged body thus chooses only
between that error and no fee. Test: `test_parsed_network_file_refuses_only_what_needs_a_fee`.

**Not fixed.** A program that parses the file itself opens no account until it calls `Network.load` or `Network.parse`. A parsed file and a forged body
are the same argument to the same constructor, and no signature covers the fee, so paying it for one pays it for the other. Capping it at the default would still let a
gateway collect it. Covering the fee with the id would change the id of every existing network, which every signature includes:
`known_issue_network_id_does_not_cover_the_fee`.

Nor can validators vouch for an altered network file's fee account. Those of 0.3.0 sign no such statement, and the same file names every endpoint, so
whoever altered it can make the validators appear to run 0.3.0. A wallet that then pays the fee is as exposed as now. One that does not opens no account, or
blocks its own, on a real network of 0.3.0. The documented rollout also gives wallets a fee before any validator has it.
