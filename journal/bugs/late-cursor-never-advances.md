# A late cursor never advanced at an indexer with fewer sources than a quorum

**Found by** a model that tested [the fix for a gap after a late start](late-start-skips-a-gap.md), which caused it. No release has it.

**Symptom.** The first indexer followed two of four validators, and was down at the first start of webhooks. After its return, every restart repeated all payments. After its retention, a restart got 410 from both indexers, and delivered nothing more.

**Cause.** The reader kept the late cursor until the first indexer was complete up to the same time. Such an indexer's complete time is always 0.

**Fix.** The reader also takes the first indexer's cursor if its time is 0, that indexer is current and has no gap, and the stream has caught up: it sends a heartbeat, or a payment that was indexed after the late cursor's time.

**Test.** `late_cursor_ends_at_a_current_first_indexer_that_is_never_complete`.

**Limits.** By the code, the cursor still does not advance if the first indexer has a permanent gap while the second is down, or if its complete time has stopped above 0, as after its `sources` were reduced.
Visiting the second indexer at the repair intervals would cover the latter, and was not tried.
