# Gateway entries in the network file

A listed gateway key reads all history, but `genesis verify` ignored the list, and `genesis update` could not remove a
replaced key, because the file did not say whose it was.

| option | result |
| --- | --- |
| Put gateways into the network id | Rejected: a new gateway would be a new network. |
| Match the old entry by endpoint | Only for older files: it misses a new key on a new host, and lets an operator displace another's entry. |
| Keep the descriptors' signatures in the file | Rejected: existing files have none, so `verify` needs the descriptors anyway. |
| Record the validator's index in the entry | Chosen. SDKs ignore the field. |

With fewer than all descriptors, `verify` allows one gateway for each missing one, so that an operator's check of its own
descriptor keeps working. A substituted key then passes as `unverified`; only the full set detects it.
