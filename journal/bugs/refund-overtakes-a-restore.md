# A confirmed refund overtook the import of a restore

**Found by** a model that tested the SDKs.

**Symptom.** One store had refunded a whole payment. While a second store's `restore` waited for a slow indexer, another thread confirmed a key and refunded the payment again, in 4 of 4 runs.
After the restore, the same calls give `refund_exceeded`.

**Cause.** A restore lets the wallet pay once it knows the sequence, and then imports the history. A confirmation passes missing transfers, so the refund was final before the other was counted.

**Fix.** A new refund's key counts as unconfirmed while a restore runs. Refusing every confirmed refund beside a missing transfer would have stopped refunds whenever an indexer no longer retains one.

**A first fix was wrong.** It let `refund` wait for the restore before it stored anything. A second model showed that a refund then gave `timeout` and was never paid, or was paid after the cancellation
of its key had succeeded, in 2 of 2 runs each. A call must reach the store before it waits.

**Tests.** `confirmed_refund_does_not_overtake_the_history_of_a_running_restore` and `refund_is_stored_at_once_during_a_restore`.

**Cost.** A confirmed refund beside a restore can get `possible_repeat`, and needs its confirmation again. One that is repeated through `enqueue` keeps its confirmation.
