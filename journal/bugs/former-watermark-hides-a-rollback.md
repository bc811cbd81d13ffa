# A former host's watermark hides a rollback

**Found by** a model that tested [the log's owner](key-resumes-on-another-seats-log.md). Release 0.5.0 has the bug too.

**Symptom.** A seat moved to another host with its data volume, recovered there, and voted. It then returned to the first host, on a snapshot of the volume from before that vote.
`validator check` passed, and the validator voted for a second transfer in the same incarnation. Two such seats of four gave one slot two certificates, with default settings.
The same happened without a snapshot, if another seat had recovered on the volume that the first had left behind.

**Cause.** A watermark accepts any frames beyond its position, because the log is written first. The first host's watermark had stayed at the move, so it accepted every later state of the log,
until the log's next snapshot. That state had the new incarnation, so the start-up check found nothing later, unless the lost vote was in an applied certificate.

**Fix.** A log with a whole recovery beyond the watermark is a defect in `decide_start`. A log can leave its watermark only through a recovery, and its own watermark
passes the start of a recovery before that sends anything.

| option | verdict |
| --- | --- |
| Log the seat at the end of each recovery | Built first, and it passed the case with two seats. It missed the case with one, and changed a format. |
| Compare the log's incarnation with the watermark's | A watermark may record none, as after a start with another key. |
| Start recovering at once, on the same log | That writes to the log. More than f operators who correct a `key` path together could not go back. |
| **Enter the standby** | Chosen. It also covers the logs of earlier releases. |

**Tests.** `former_watermark_does_not_hide_the_rollback_of_a_log_that_has_moved` and `former_watermark_does_not_accept_a_log_that_another_seat_has_continued`.
The simulator keeps no former watermark, and lets no recovery continue another seat's log, so it could find neither.

**Cost.** A seat that returns to a former watermark with its current log now recovers from a checkpoint, and its archives become discarded files. Deleting that watermark first keeps them.
The same recovery followed a crash between the last two writes of a recovery, which [was fixed later](power-loss-repeats-a-recovery.md).
