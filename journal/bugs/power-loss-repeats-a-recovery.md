# A power loss just after a recovery causes another

**Found by** simulator seed 5051 at `856eecef`. It was not shown on processes, because it needs a power loss between two syncs.

**Symptom.** One copy of validator 1's watermark is damaged, so it recovers on its log. The last sync fails, and it loses power. Its next start reports "the watermark is outdated: the log has a whole recovery beyond it",
and recovers from genesis. No vote is contradicted, but the records become discarded files.

**Cause.** The watermark keeps its position until a recovery's last commit, whose frame is written first. If that position lies on the same log, as after a damaged copy or the restore of a current backup,
a crash between the two writes leaves what a [former host's watermark](former-watermark-hides-a-rollback.md) looks like.

**Fix.** Such a recovery first advances the watermark to the frame before its last. A crash then finds either an unfinished recovery or a finished one.

| option | verdict |
| --- | --- |
| Accept a recovery whose end is the log's last frame | Unsafe: a volume's snapshot from just after a recovery on another host has that shape. |
| Continue the log instead of starting from genesis | The log may be another seat's, and it still costs a second recovery. |
| Advance the watermark early in every recovery | A lost log could no longer return after a crash between the two writes. |
| **Advance it early only on its own log** | Chosen. The others were rejected on paper. |

**Test.** `power_loss_during_a_recovery_on_the_watermarks_log_keeps_that_log` cuts the power at each disk operation. Without the fix it fails after 7.

**Cost.** One more replacement of the watermark in such a recovery.
