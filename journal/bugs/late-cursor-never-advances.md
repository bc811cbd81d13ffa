# A late cursor never advanced at an indexer with fewer sources than a quorum

**Found by** a model that tested [the fix for a gap after a late start](late-start-skips-a-gap.md), which caused it. No release has it.

**Symptom.** The first indexer followed two of four validators, and was down at the first start of webhooks. After its return, every restart repeated all payments. After its retention, a restart got 410 from both indexers, and delivered nothing more.

**Cause.** The reader kept the late cursor until the first indexer was complete up to the same time. Such an indexer's complete time is always 0.

**Fix.** The reader also takes the first indexer's cursor if its time is 0, that indexer is current and has no gap, and the stream has caught up: it sends a heartbeat, or a payment that was indexed after the late cursor's time.

**Test.** `late_cursor_ends_at_a_current_first_indexer_that_is_never_complete`.

## Still open: a permanent gap stops the feed

The same model reproduced a second trigger, with the default `sources`, in 2 of 2 runs. It is a regression: the build before the fix for a gap after a late start passes.

**Steps to reproduce.**

1. Start webhooks for the first time while the first indexer is down and the second has expired credits.
2. Let the first indexer return with a permanent gap for the account. All 70 payments of the run were delivered.
3. Let both indexers' retention pass the late cursor. By the code, an outage or the removal of the second indexer has the same effect as its retention.
4. Restart webhooks. The feed stops with 410, and delivers no further payment.

**Cause.** `FailoverReader::update_cursor` keeps the late cursor while the first indexer reports missing credits. Only the second indexer can advance it, and that one refuses it.

**Suggested fix, not built.** Store the first indexer's own cursor inside the late one, so that a restart resumes there, and needs neither `oldest` nor the check of the late cursor.

The fix that caused this stays, because the former behavior skipped payments silently, whereas this one reports an error.

**Test.** `known_issue_late_cursor_never_advances_at_a_permanent_gap`.

**Not reproduced.** By the code, the cursor also does not advance if the first indexer's complete time has stopped above 0, as after its `sources` were reduced.
Visiting the second indexer at the repair intervals would cover that, and was not tried.
