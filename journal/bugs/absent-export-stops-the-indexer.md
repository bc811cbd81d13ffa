# An absent export kept an indexer from starting, and failing Parquet writes fired no alert

A model that tested the operator's tools found both.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| The indexer exited at its start while an export's volume was unmounted | Opening a directory store resolves its path | Each pass opens the export until that succeeds | `export_whose_directory_is_absent_at_the_start_is_read_later` |
| Parquet writes failed for 17 minutes unnoticed, while the retention waited | No rule read that metric, or the number of incomplete accounts | `QuorumPayParquetFailing` and `QuorumPayHistoryGapGrew` | `deploy/prometheus/alerts.test.yml` |

Cost: a mistyped directory is an error in the log every 30 s, instead of a failed start.
