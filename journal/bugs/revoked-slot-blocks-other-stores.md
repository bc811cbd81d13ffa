# A lost device's revoked slot made the funds unreachable after recoveries

**Found by** two models that tested release 0.5.0.

**Symptom.** A payment expired while one validator had its lock, and the device was lost before its decision. Relays leave such a slot open. Once f + 1 validators had recovered, at any later times, `restore` and every store
that was a transfer behind failed with `no_quorum` for good.

**Cause.** A recovered validator withholds an account until its inherited lock is applied, and so signs no read. A wallet took its sequence only from reads. It kept querying its own, earlier slot, and never saw the revoked one,
which only a store of the key can close.

**Fix.** Those validators still state that a slot is applied. The wallet takes f + 1 such statements as a lower bound of the sequence, and finds the sequence by doubling and then halving the distance of the queried slot
(`sequence_search.rs`). A partial read would give the sequence at once, but gateways and the HTTP API do not offer one to wallets. The search needs no change of any server.

**Test.** `other_stores_close_the_revoked_slot_of_a_lost_device_after_recoveries`. The simulator never lost a device for good, and rarely had f + 1 recoveries during one open slot. A third of its seeds with two devices
and up to seven validators now end with a lost device and the recovery of every honest validator (`loss.rs`). Seed 64 then fails without the fix. The first versions of both tests passed without it:
after f + 1 recoveries the others still prove the sequence on the direct route, and the unit test wiped the only holder of the lock first.

**Cost.** About 2 log2(n) queries for a store that is n transfers behind, and only while fewer than a quorum sign a read. Through a gateway, each waits for its read to fail.
