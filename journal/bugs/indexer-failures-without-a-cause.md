# An indexer did not report a blocked retention, a refused delegation or a damaged file

**Found by** a model that tested the operator's tools.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| A retention waited for a checkpoint, and `overdue_records` stayed 0 | A failed comparison skipped the only code that sets the gauge | Each failure also updates the gauge | `record_that_waits_for_a_comparison_is_reported_as_overdue` |
| A refused renewal of the delegation logged nothing | The error was discarded | A warning, whenever the error changes | `each_refused_delegation_is_logged_once` |
| A damaged `indexes/version` failed the start with `InvalidVersion(None)` | Only its presence was checked | The indexes are rebuilt. In the log, the error names the file | `indexes_with_a_damaged_version_file_are_rebuilt` |
| A missing `lock` failed it with `NotFound` | fjall creates that empty file only once | The start creates it | `missing_lock_files_are_created` |
| A dangling link `indexes` failed it with `Not a directory` | The link counted as absent | The error names it. The start still fails, since the volume may only be unmounted | `dangling_link_to_the_indexes_is_named_in_the_error` |
