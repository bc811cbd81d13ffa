# Orders and key changes hide a rollback

**Found by** a model that tested release 0.5.0.

**Symptom.** A validator was rolled back with its key directory, and the others held a later vote of it. If it stored a few orders or key changes before its attestations arrived,
it became active in the old incarnation and voted for a second transfer. With one dishonest validator, both transfers were certified.

**Cause.** Each vote signs the log position, and the start-up check compares that with the present position. Network-wide entries advanced it, and a validator stores those in every phase,
also from its network file. So the rolled-back log overtook the lost vote.

**Fix.** Network-wide entries no longer advance the position. Those that release 0.5.0 has logged keep their variant and still count in a replay, or such a log would fall below its own votes.
Only locks and expiry requests count now, and only an active or recovering validator stores those.

| option | verdict |
| --- | --- |
| Compare with the position at the start | A restart in the phase `checking` would load the higher position. |
| Count an entry only while active | Entries would still hide a lost vote that the attesters lack, and that a later record shows. |
| **Never count them** | Chosen. Any vote with a new lock has a higher position than everything before it, orders included. |

**Test.** `key_changes_before_the_start_up_check_do_not_hide_a_rollback`. The simulator rolls back no watermark, so it could not find this. It now forbids any advance of the position
before the start-up check has ended, and fails at its first seed if entries count.

**Cost.** One more variant of `LogEntry`, which the log's format version 4 covers.
