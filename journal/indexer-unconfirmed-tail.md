# Only the operator drops the last commit of an old indexer store

**Problem.** Before 0.4.0 a store has no `synced_end`, so damage in its last commit [looks like a torn write](bugs/indexer-journal-damage.md). The upgrade
dropped that commit silently, although clients had seen its credits and validators could have pruned them.

**Decision.** Without `synced_end`, a start refuses any incomplete commit at the end of the journal, and changes nothing. The error has the `truncate`
command that drops it. A new log, whose `synced_end` is still empty and which has no record, is cut as before.

| rejected | reason |
| --- | --- |
| Count `indexer init --adopt` as the confirmation | Every old store needs that, so the commit would again be dropped unnoticed |
| An option for it | It would be used once, and a configured option would also accept later damage |

**Cost.** An old store that a power loss or a kill has interrupted inside a commit needs one command. An intact one needs none.

**Not covered.** A last commit that is lost entirely, or all zeros, leaves no trace.

**Test.** `last_commit_without_a_synced_end_is_dropped_only_by_the_operator`.
