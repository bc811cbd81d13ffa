# A second gap and a blocked retention raised no alert

**Found by** a model that reviewed the fixes of the history.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| An account's gap grew from 1 to 51 credits, and no metric changed | `QuorumPayHistoryGapGrew` counted accounts | It reads `quorumpay_indexer_missing_entries` | `missing_count_follows_a_second_gap_of_the_same_accounts` |
| An indexer that reached only its one source expired nothing, and stayed ready | The wait for a resubmission had no metric | `quorumpay_indexer_overdue_records` and `QuorumPayRetentionBlocked` | `record_is_reported_as_overdue_until_its_release` |

`deploy/prometheus/alerts.test.yml` tests both rules.

**Cost.** The retention still waits, unlike that of 0.3.0, because an indexer that reaches no quorum may hold a credit's only certificate.
