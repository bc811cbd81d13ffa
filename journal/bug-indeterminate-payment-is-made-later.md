# An indeterminate payment is made later

**Symptom.** A model that tested the Python SDK listed no indexer, and reopened a device after another had paid twice. Its payment got `indeterminate`, with the
words "this copy will not make it". It restored with an indexer, saw no credit, and paid under a new key as the error advised. The payee received both, in 4 of 4 runs.

**Cause.** Such a payment now stays queued, so that an indexer's outage cannot delete it. The error still described a payment that had ended.

**Change.** The error says that a queued payment can still be made, and asks for the same key first.

**Open, without a test.** One error code covers queued and ended payments. `cancel_payments` returns normally for a queued payment that another copy has made.
Enqueuing a payment again that was stored before the opening gave no result within 20 s. A listed indexer removes all three symptoms.
