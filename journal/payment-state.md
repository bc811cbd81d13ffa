# One state for each payment

**Found by** a model that reviewed the design of 0.4.0.

## Problem

No value said what state a payment was in. A reader had to combine its stored status, three counters of queue prefixes (loaded, blocked,
indeterminate), a comparison of the queue with the open transfer, a set of keys inside the signer's action, the set of cancelling keys and
a second queue. Every function that removed a payment had to keep those consistent. Expiry will add three more states.

## Options

| option | verdict |
| --- | --- |
| A function that derives the state from the old fields | It gives the lookup, but no transitions to check. |
| Store the state in each payment's record | Signing or blocking would rewrite up to 4,096 or 1,000,000 records, and the format would change. |
| A map from each key to its state | It holds every key twice. Only cancelling and provisional payments are looked up by key, so only they have an index. |
| **A state in each queue entry, derived once at the opening** | Chosen. The stored counters are computed at each commit by binary search, so the format stays. |

Only the last was built.

## Decision

- `QueuedPayment::compute_transition` maps a state and an event to a state or an outcome, and panics otherwise. A payment in `Signed` thus
  cannot expire, be cancelled or be refused, whatever a caller selects.
- `state/queue.rs` alone applies transitions to the queue, the store, the list of failures and the results. The exception is a migration,
  which writes finished payments directly.
- The open transfer and the signed states are now two copies of one fact. Debug builds compare them at each poll.
- Whether the store had a payment at its opening is a flag beside the state: it never changes, and would double the states.
- Confirmations stay sets of keys, because a key can be confirmed before it has a payment.
- `CopyCheck` decides from a description of the next slot, and no longer sees the machine. `Agreement`, `Recipients` and `FundsCheck` have the
  methods that only change their own fields. The steps that combine several components are still methods of `WalletMachine`.

A new state is a variant, its rows in the table, and its case in `load_queue` or `load_signed_states`.

## Evidence

A temporary test drove two stores of one account through 600 random calls, faults, restarts and copies per seed, and hashed every action,
result, status and committed change. 4,500 seeds reached no illegal transition. Of the first 1,500 seeds, 1,472 were equal before and after. The other 28 differed in one way: when the last
queued payment expired in a wallet that needed a restore, its error had no cause, because the payment had already left the queue. It now has
`NeedsRestore`, as the payments before it had. The simulator's trace hash of seeds 0 to 99 is unchanged; its wallets neither cancel nor restore.

The table has the CPU seconds of one thread that runs a wallet on a `MemoryStore` and seven validators, with five accounts, in the development
profile. The machine was overloaded, and both versions ran at the same time on four shared cores.

| job, three runs | before | after |
| --- | --- | --- |
| Queue and make 100,000 payments | 3.81 to 4.36 | 3.28 to 4.30 |
| Queue 300,000 | 1.81 to 2.23 | 1.96 to 2.20 |
| Open that store | 0.27 to 0.42 | 0.33 to 0.43 |
| Make them | 10.99 to 11.43 | 11.30 to 11.91 |
| Read their statuses | 0.49 to 0.54 | 0.50 to 0.67 |

## Wrong guesses

- The review expected 300 fewer lines. Without tests, the crate grew from 6,027 to 6,404: the state adds 288, and the components 89. The table and
  the queue take 460 lines, and replace far fewer, because most of the machine decides when an event happens, not what it does.
- Three alternating runs first showed 12.2 to 15.1 s against 9.7 to 11.0 s for making 300,000 payments. That was the machine's load:
  five simultaneous pairs average 11.7 s against 11.5 s, and the two profiles have the same shape, with 26,700 and 26,400 samples.
