# Parquet repeated rows, and `exporter verify` hid holes

A model that read the libraries' source suspected the first two rows. Models that tested the indexer, the clients and the operator's tools showed all.

| cause | fix | test |
| --- | --- | --- |
| A kill left `NAME.parquet#1` in a partition, which query engines read | Files are staged under `_staging`, and old ones are removed | `staged_file_of_an_interrupted_write_is_removed` |
| A location without `_progress` counted as empty | One with files is refused | `location_with_files_and_without_progress_is_refused` |
| A delayed write restored an old `_progress`, and the ranges were cut differently | A range ends where an existing file starts | `delayed_write_of_an_old_progress_repeats_no_row` |
| An installation was stored only with a later record, and never counted | It is counted, logged and stored, in an empty segment if necessary. It has an alert | `verification_lists_the_range_of_installations_and_one_at_the_end` |
| Two installations gave one discontinuity, at a position without a hole | The exporter finds the last one by bisection, and ends a segment there. `verify` lists the range before it | The same |

A local copy of the Parquet progress was rejected: with a location that is restored from an older copy, it would skip rows.
A validator remembers only its last installation, so an earlier one can be given only as a range.

Cost: the Parquet writer lists its partitions at each start and after each failure. `verify` can list segments that have no hole.
