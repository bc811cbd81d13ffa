# New connections escaped the restricted share

**Found by** models that stressed the gateway: [future sequences](one-client-excludes-others.md) on 1,000 new connections per second got 22,138 votes instead of 7,000, and
[revoked transfers](side-classes-take-the-payment-window.md) on new connections filled the payment window beside a silent validator.

**Cause.** A gateway judged each connection by its own past, and a new one has none. An earlier fix restricted all new connections of such an address, and so stopped every new wallet behind the same NAT.

**Fix.** The gateway keeps the same account for each source address. While that is mostly unproductive, its connections are on [probation](../../docs/reference/gateway.md#probation): they start with
one or two transfers, and each certificate admits eight more. So an honest connection waits for evidence, and is never refused for the lack of it. Until their first certificate,
connections share the driver's treatment of restricted ones: they are outside the payment window, send full addresses, and delay no record.

The same mistake was in the move to the restricted queue: what was moved had used up the room of its admission. It now takes none.

| attempt | result in the gateway's tests |
| --- | --- |
| Work beyond 512 bytes plus the productive work is restricted for good | An honest connection of that address lost payments in three tests, because it starts without a past too |
| It returns from the restricted queue when a reply makes room | Only the revoked transfers still shed payments: 26 of 3,000 |
| A probation lasts while the work that it holds back is unproductive | The same 26, and a liar's refusals prolonged it for honest clients. The guess that it had lapsed was wrong |
| Unproven connections take turns as another address | The cause: a busy connection whose queue had emptied waited behind the first turns of 500 new ones. But they still took half of each small batch |
| **They also have their own room in an admission** | None is shed |

A first transfer of any size is admitted, so that a payroll from such an address does not wait behind long junk.

**Cost.** One more hash table, and a lookup for each client in an admission and in a poll's replies. A new backend at such an address needs about four round trips for a burst of 1,000 payments,
and an unproven transfer whose predecessor is late gets `pending` instead of a retry.

**Left.** Each new connection still gets one or two transfers voted on, for the price of a TLS handshake, and a valid payment buys eight. An address below a third of junk, or a new one, is not on probation.

**Tests.** `short_connections_of_one_address_stay_within_the_restricted_share`, `short_revoked_transfers_leave_the_window_to_payments_while_a_validator_is_silent` and, as guards,
`new_backend_gets_its_rate_at_the_address_of_a_reconnecting_flood` and `new_wallets_pay_from_the_address_of_a_reconnecting_flood`.
