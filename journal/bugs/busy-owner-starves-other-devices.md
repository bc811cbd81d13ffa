# A busy owner starved the key's other devices

**Found by** a model that tested release 0.5.0.

**Symptom.** While one default store paid without a pause, a payment of a second device timed out after 40 s. And `wallet pay` gave up at its timeout while it steadily followed thousands of another device's transfers.

**Cause.** A fence needs two round trips within one slot, and an owner, which runs no ballot, never saw a request for a pause. The command's timeout ignored the advancing sequence.

**Fix.** A busy owner omits the claim of every 128th transfer. Its ballot for the next slot shows it the requests, and the existing pauses do the rest. A command's timeout starts again while the wallet advances through
transfers from before its opening. Later ones do not count, so a busy device cannot keep a command from ending.

**Test.** `busy_owner_leaves_a_slot_shared_for_a_slower_device`.

**Cost.** Three more round trips for one in 128 transfers of an owner whose transfers are less than 2 s apart.
