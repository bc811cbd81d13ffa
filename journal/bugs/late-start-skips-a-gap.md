# A return to a first indexer with a gap skipped the payments of that gap

**Found by** a model that tested [the check of a late cursor](late-start-skips-expired-credit.md).

**Symptom.** A feed had started at its second indexer, and returned to the first, which lacked a later payment. The second retained it, but the reader never delivered it.

**Cause.** The reader gave up its cursor at the first event from `oldest`. That stream's time stays 0 while it has a gap, and the second indexer refuses that time, because it has expired credits.
The Rust source also connects only at its first read, so the check had preceded the stream that it was meant to follow.

**Fix.** The reader keeps the late cursor until the first indexer's own has no gap and is complete up to the same time. Meanwhile it alternates between them, each with its own cursor. The check follows the stream's first event, and survives a cancelled read.

**Rejected.** Treating a gap as a failure of the first indexer: the early credits, which only it has, would never arrive.

**Tests.** `late_cursor_outlasts_a_gap_at_the_first_indexer`, `late_cursor_is_presented_only_after_the_stream_from_oldest_has_started`.
The earlier test had the first indexer take over with the time 0, which was this bug. Its event now has the late cursor's time.

**Cost.** While the first indexer has a gap, a restarted reader reads it from `oldest` again.
