# An indexer's restart stopped a device until a restore

**Found by** a model that tested devices.

**Symptom.** A device that was three transfers behind paid while the indexer was down. Afterwards, each payment failed with `possible_repeat`.

**Cause.** Only a wallet with stored payments waited for an indexer that failed. Any other recorded the transfers as missing after four
errors, and nothing but a restore fetched them again.

**Fix.** A device waits after an error too. Only the answer that no indexer has the certificate, a restore, or a payment that
the user has confirmed as a repeat records a missing transfer. A first version also made that payment wait, which an existing test caught.

**Test.** `device_needs_no_restore_after_an_indexer_outage`.

**Cost.** While its indexer is down, a device that is behind ends payments as `not_sent`, and `synchronize` waits.
