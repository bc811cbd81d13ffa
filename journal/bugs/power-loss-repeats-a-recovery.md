# A power loss just after a recovery causes another

**Found by** simulator seed 5051 at `856eecef`. It is open, has no test besides that seed, and was not tried on processes.

**Symptom.** Validator 1 recovers, a sync fails, and it loses power. Its next start reports "the watermark is outdated: the log has a whole recovery beyond it", and recovers from genesis.
That violates "a restart with intact disks loses nothing, and needs no recovery". No vote is contradicted, but the seat counts as a lost disk until the recovery ends.

**Probable cause,** from the trace alone: the whole recovery reached the log in a commit whose watermark was not synced, which looks like a [former watermark](../../docs/reference/recovery.md#start-up).
