# Payments got the date of a clock that was long corrected

**Found by** two models, which stressed the network and tested the history. Two validators started with clocks 20 hours behind. After the
correction, their votes were still 20 hours old, and so was `indexed_at`.

**Cause.** A vote was stamped with the state machine's monotonic time, which is the system clock at the start plus the time since.

**Fix.** It is stamped with the system clock.

**Elsewhere.** I listed each use of `Clock`, `read_unix_time` and `SystemTime` in all roles. Delegations, slot proofs, turns and the age of a
transfer already use the system clock. The standby, the credentials and the wallet's queries create a `Clock` for each reading, which equals it.
Locks, challenges, rate limits, relays, exporters and indexers use monotonic time only for durations. The one other mistake was in the
[schedule of checkpoints](checkpoints-stop.md).

**Test:** `vote_timestamps_follow_the_clock_in_both_directions`.

**Cost.** One validator's timestamps can now decrease. Votes are ordered by log position. Existing certificates keep their dates.
