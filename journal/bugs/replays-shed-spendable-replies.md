# One client's replays shed another's `Spendable`

**Found by** a model that reviewed the gateway. One client resubmitted a final transfer with `notify_spendable` 3,000 times per second.
Another got `Final` for each of its 488 resubmissions, but then `overloaded` for over half.

**Cause.** The driver spent `replay_budget`, 1,000 per second, in order of arrival. The gateway's fair queue admits 4,000 per second.

| option | result |
| --- | --- |
| A higher admission cost for `notify_spendable` | Not built. It would also slow new transfers. |
| A second budget for restricted clients | Not built. A client that mostly resubmits is restricted too, however modest it is. |
| **The rule of the large replies: a client leaves what it has recently used to the others** | Chosen, as one type, `FairBudget`. The driver gets the client's id. |

The source address has three times the weight of the connection. With the address alone, a flood would shed its neighbours, and with equal weights one that reconnects would outrank a steady modest client.

**Limit.** Clients above about 100 replays per second count as equal. **Test.** `flood_of_replays_sheds_no_spendable_reply_of_another_client`.
