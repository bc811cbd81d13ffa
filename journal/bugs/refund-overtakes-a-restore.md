# A confirmed refund overtook the import of a restore

**Found by** a model that tested the SDKs.

**Symptom.** One store had refunded a whole payment. While a second store's `restore` waited for a slow indexer, another thread confirmed a key and refunded the payment again, in 4 of 4 runs.
After the restore, the same calls give `refund_exceeded`.

**Cause.** A restore lets the wallet pay once it knows the sequence, and then imports the history. A confirmation passes missing transfers, so the refund was final before the other was counted.

**Fix.** `refund` waits until the wallet's restores have returned. Refusing every confirmed refund beside a missing transfer would have stopped refunds whenever an indexer no longer retains one.

**Test.** `confirmed_refund_waits_for_the_history_of_a_running_restore`.

**Cost.** A refund can time out during a slow restore. One that is repeated through `enqueue` does not wait.
