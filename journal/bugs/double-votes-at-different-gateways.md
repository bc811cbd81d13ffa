# A double voter is not named if its votes reach different gateways

**Found by** reading the [limits of the detector](../double-signing.md#limits). It is **open**, and
`known_issue_double_votes_at_different_gateways_are_not_reported` shows it. Safety does not depend on naming anyone.

Evidence needs both votes in one process. A vote outside a certificate exists only at its signer and at the driver that requested it, and drivers
neither store votes nor know each other. These options were rejected on paper:

| option | why it is no fix |
| --- | --- |
| The gateway requests votes on the other transfer once a lookup has found it | The test would pass, because its liar accepts everything. One that gives each gateway a single answer stays unnamed, and every equivocation costs a second round of votes |
| Gateways publish their votes on contested slots, and validators compare them | That needs a new message and a store that any sender can fill. A direct client that colludes with the signer publishes nothing |
