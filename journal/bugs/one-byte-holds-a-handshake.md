# One byte held a gateway's handshake for 5 s

**Found by** a model that reviewed the fix for [reconnection storms](../reconnection-storms.md). A few hundred connections per second, with one byte each, kept every other client of their address out, and delayed other addresses by up to 2 s.

**Cause.** A handshake that had sent a byte never counted as stalled, so that a storm would not evict the handshakes that were only slow.

**Fix, in part.** At a gateway, only a complete ClientHello protects a handshake. Until then, and always at a validator, it is stalled once it has waited for its client for 500 ms in all.
The time from its task's wake-up to its poll, which is the server's delay, does not count.

**The whole fix failed.** It first applied those 500 ms after the ClientHello too, on the guess that the clients' backoff alone prevents a collapse. A model showed that a storm of honest, slow clients collapsed again.
16,000 clients on 2 cores connected to one gateway with 1,250 handshakes, at a machine load of about 100:

| rule | connected after 40 s | evicted handshakes |
| --- | --- | --- |
| One byte protects | 16,000 and 15,479 in the tester's runs | 18,683; 19,819 |
| Nothing protects | 3,066 and 3,438 in the tester's runs; 14,122 and 4,433 in ours | 53,140; 54,597; 38,613; 48,658 |
| **A ClientHello protects** | 14,825, beside the run with 4,433. Another run gave no count | 22,973 |

| other option | verdict |
| --- | --- |
| Each byte restarts the time | A byte in every 400 ms holds the handshake |
| Refusing the largest address at once | It protects no client of that address, and refuses an honest burst from one |

**Open.** A flood that repeats one ClientHello has the old effect at the old rate of connections. Until it ends, such a handshake looks like that of a slow client:
`known_issue_abandoned_client_hello_excludes_another_client_of_its_address`.

**Tests.** `stalled_handshake_is_evicted_for_a_new_client` has a client with one byte. `started_handshake_outlasts_the_new_connections_of_a_full_port` required that bug, and is replaced by
`answered_handshake_outlasts_the_new_connections_of_a_full_port`, `handshake_that_waits_for_the_server_outlasts_the_new_connections_of_a_full_port` and two tests of the pool.
