# One client's deliveries shed another's certificates

**Found by** a model that stressed the gateway, as a lead. In virtual time, a wallet submitted 168 certificates, eight at a time, beside
3,000 operations per second of another client.

| flood | shed | cause | fix |
| --- | --: | --- | --- |
| A final transfer with `notify_spendable` | 105 | Its deliveries used the driver's budget for submitted certificates | They have a budget of their own |
| A certificate of four validators | 51 | The fair queue admitted by bytes, and so more short certificates than the driver's 1,000 per second, which it sheds in order of arrival | A certificate costs at least as much as one of 27 votes |

**Test.** `flood_of_deliveries_sheds_no_certificate_of_another_client`. Its first version passed without the fix: a single certificate
always got the token that had just been refilled.

**Cost.** A gateway can send each validator 1,000 more single records per second.
