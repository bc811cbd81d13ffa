# One byte held a gateway's handshake for 5 s

**Found by** a model that reviewed the fix for [reconnection storms](../reconnection-storms.md). A few hundred connections per second, with one byte each, kept every other client of their address out, and delayed other addresses by up to 2 s.

**Cause.** A handshake that had sent a byte never counted as stalled, so that a storm would not evict the handshakes with which the server itself was slow.

**Fix.** A handshake is stalled once it has waited for its client for 500 ms in all. The time from its task's wake-up to its poll, which is the server's delay, does not count. Validators' ports, which evicted by age, have the same rule.

| option | verdict |
| --- | --- |
| Only a complete ClientHello protects a handshake | A flood can repeat one |
| Each byte restarts the time | A byte in every 400 ms holds the handshake |
| Refusing the largest address at once | It protects no client of that address, and refuses an honest burst from one |

**Cost.** In a full pool, a client that takes over 500 ms for its own part can be replaced. A flood now needs ten times the rate.

**Tests.** `stalled_handshake_is_evicted_for_a_new_client` has a client with one byte. `started_handshake_outlasts_the_new_connections_of_a_full_port` required the bug, and is replaced by
`handshake_that_waits_for_the_server_outlasts_the_new_connections_of_a_full_port` and `idle_time_of_a_handshake_is_the_sum_of_its_waits_for_the_client`.
