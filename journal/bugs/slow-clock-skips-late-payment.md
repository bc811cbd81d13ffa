# An indexer with a slow clock skipped a late payment

**Symptom.** A model that tested release 0.5.0 moved `webhooks` to an indexer whose clock was 60 s behind, and whose newest record was a late certificate. That payment was never delivered.

**Cause.** A record's confirmation was dated by the later of the local clock and the newest record's votes. Both were old, so the record appeared to precede the cursor.

**Fix.** The date is also at least the median time of a quorum of validators, carried forward by the monotonic clock. Without a reading the indexer dates no confirmation, which only causes repeats.

**Test.** `foreign_cursor_skips_only_what_was_confirmed_by_the_clocks_of_the_validators`.

**Cost.** One handshake with each validator every 10 minutes. Validators state whole seconds, so a change of indexer repeats up to 1 s more.
