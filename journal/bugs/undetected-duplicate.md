# Some duplicate validators were never detected

**Found by** a model that tested the validator's core, on real processes (the clock), and by reading (the clone).

**How it showed.** A copy of a host, with its relay and a clock 25 hours behind, was still active beside the original after 60 s, and the two
accepted different transfers for one slot. Clones of a running process never found each other either.

| cause | fix |
| --- | --- |
| `ExchangeHeartbeat` needed a current delegation, and the start-up check did not. | A validly signed delegation identifies the client for that request whatever its expiry. The connection stays public in every other respect, budgets included. |
| A process drew its instance id once, so a clone had the same id. | The id is renewed every 30 s, from the last id and the nanosecond of a request. The previous id counts too, so that a renewal interrupts no handshake. |

An old id proves nothing against its own process: a heartbeat cannot observe an id that is newer than itself.

**Rejected.** Serving `Attest` only to delegates would keep a lone validator with a wrong clock from starting, and miss a clock that goes wrong later.

**Also looked at.** The other requests of the handshake come from the own relay, or are open to anyone. Replaced hosts that attest to each other
are [modelled and fixed separately](old-watermark.md), without a change to the restart of a whole network.

**Tests.** `expired_delegation_identifies_its_signer_for_heartbeats_only`, `clones_of_a_running_process_detect_each_other` and
`heartbeats_with_older_ids_neither_stop_nor_accuse_their_process`. On real processes, the pair with the wrong clock now stops. No real
virtual machine was cloned.

**Cost.** The holder of an expired delegation can replay its signer's heartbeats, as that of a current one could. Releases up to 0.3.0 still
refuse the exchange, so detection needs one upgraded, honest validator among the signer's f + 1 successors.

**Not fixed.** Both instances vote until they meet, and a copy that is cut off never does: see [the limits](limits-of-the-fault-model.md).
