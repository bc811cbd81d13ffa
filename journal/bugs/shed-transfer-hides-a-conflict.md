# Under overload, relays certified one half of a double-spend

**Found by** a model's runs at twice the capacity, in which a sixth of the attacked slots got a certificate. No slot got two, but the brief says that neither transfer may gain a quorum.

## Cause

[An earlier trace](split-transfers-certified.md#sustained-overload) showed that no validator had ever locked the rival of a completed transfer. A validator forgot a request that it had shed,
and beyond 250 refusals per second it left a connection's requests unread in the socket. The other half then looked like an abandoned transfer, which relays must complete.

## Fix

- A validator keeps the transfers of the public's shed vote requests, unverified: two for each slot, for 5 minutes, in 128 MiB.
- If a relay or a delegate queries such a slot, a job verifies them, and the ledger takes them as in a vote. The answer then shows the lock or the proof. This is a delayed request without its reply,
  so no voting rule and no message changes, and relays of 0.5.0 gain too. A forgery is dropped, and so stops no completion.
- A backlog is shed until the socket is empty, from an allowance of its own. The limit of 250 per second now delays the refusals, and no longer the reading.

| option | verdict |
| --- | --- |
| Keep only what was refused before | Not built. At 1,250 requests per second on a connection, four fifths would stay unread |
| Report the unverified transfer | Not built. `Slots` has no field for it, and a relay takes a forged transfer for a lie of that validator |
| Lock the shed transfer when a relay asks for a vote on its rival | Not built. It needs the evidence at f + 1 validators, where a query needs it at one |
| Lock all shed transfers once the overload ends | Not built. Relays would then pay honest transfers that every validator had refused |
| Drop the refusals beyond the rate | Not built. An honest client with a backlog would wait for its timeout |

## Result

4 validators, each throttled to a fifth of a core, 1 million accounts, 60,000 payments/s and 5,000 equivocations/s for 25 s, on four cores of a busy machine.

| build | certified of 150,468 slots, in 25 s | of 526,683, in 100 s |
| --- | --- | --- |
| Before | 17,983, 10,099, 23,242 | 120,315 |
| The evidence, and the reading of backlogs | 0 | not run |
| [Floods](../attack-cost.md) are shed after a backlog | not run | 5,154, 3,176 |
| All validators serve the same sample of a flood | not run | 740, 8,049 |
| A flood waits at most 200 ms for a turn | 0 | 7,639, 1,043 |
| Shed requests reach the state machine in groups | 0 | 0, 0, 1,762 |
| Refusals wait for up to 20 s, and shedding gets an eighth of a small validator | 0 | 0, 0, 0, 0 |

We first blamed the long runs on eviction alone. But the sockets held up to 8 MB of unread requests: the state machine took only about 3,000 shed ones per second, as single inputs.
Once they were all read, their retries doubled the load, and the goodput fell from 25,800 to 15,800 payments/s in simultaneous runs. With the last row it is 26,100, against 25,800 before the fix.

Longer runs showed that this still cost most of the goodput. The buffer's B-tree took a tenth of the CPU time, and a shed request costs several times its estimate on such a validator.
So the final build has a hash table, and sheds for a sixteenth of its usage. These runs last 60 s, with 326,440 slots, at a load average of about 100 to 150. Each ran beside one of the old build.

| build | certified | payments/s |
| --- | --- | --- |
| Before | 68,140, 70,249 | 29,400, 31,300 |
| The last row above | 0 | 10,500 |
| **Final** | **0, 43** | **23,100, 21,600** |

On separate machines, `cluster-wallets` certified none of 375,398 slots, both before and with an intermediate build.

Tests: `conflicting_transfer_that_was_only_shed_prevents_completion`, and `shed_transfer_is_locked_only_if_it_is_valid_and_a_relay_queries_its_slot`.
`endless_backlog_is_shed_in_bounded_parts_and_still_progresses` has the new bounds. `known_issue_junk_displaces_a_shed_conflict` shows the limit.

## Cost and limits

**Validators with a fifth of a core lose over a quarter of their goodput during the attack,** and just fail to read all of it. Up to 128 MiB of memory after an overload, and up to 6% of a core for each class that is being shed. A flooder's refusals come up to 20 s late.

The promise cannot hold without limits, because a transfer that no validator remembers equals one that was never sent. The evidence is lost at a crash, beyond about 23,000 shed requests per second (times its usage, below one core),
and when over 300,000 later transfers have displaced it. Relays can lag that far if every validator is overloaded for over a minute. Anyone can cause the last two with forgeries. A transfer that only a gateway has shed reaches no validator. In every case, at most one half is certified.

## A restart lost the evidence

**Found by** a model that restarted validators during that attack: 35 of 28,680 slots got one certificate. We got 45 with restarts, and none without them.

A validator now writes its shed transfers to `shed-transfers` at a shutdown, and the next start reads and deletes that file. Writing them continuously was not built: it costs an overloaded validator about 5 MB/s (calculated).

These runs have 4 validators on two cores, 200,000 accounts, 700 equivocations/s for 40 s, pauses of 150 ms, and 5 to 10 restarts with SIGTERM. They use development builds at a load average of 35 to 90, which also differ by 20 minutes of other changes.
The first two pairs alternated, and the others ran side by side with equal random choices.

| build | certified of about 28,700 slots |
| --- | --- |
| Before | 0, 173, 188, 0, 102 |
| With the file, of up to 370 kB in one run | 24, 0, 56, 0, 0 |

The rest is not traced. By reading, a validator that stops also drops its unread requests, and gets none while it is down.

`shed_conflict_outlasts_a_shutdown` is the test, and `known_issue_crash_drops_a_shed_conflict` shows the limit.
