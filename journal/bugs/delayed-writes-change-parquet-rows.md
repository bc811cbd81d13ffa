# Delayed S3 writes repeated or removed Parquet rows

**Found by** a model that tested release 0.5.0.

**Symptom.** For 12 s a store answered 504, and applied those writes later. The files then had 13,655 rows for 11,055 payments.

**Cause.** Each retry chose a new end for its range, so several versions of `_progress` and of one file were in flight. A late `_progress` with a longer range rewrote a file over its successor. A late shorter file removed rows,
which the tester had only suspected, and the second test shows.

**Fix.** The indexer's log stores a range before its first write, so all versions of an object's range are equal. A range also ends at the next existing file, which covers the late writes of 0.5.0.
If the retention has passed a late `_progress`, which stopped the writer for good, it continues from a file that proves the later progress.
A conditional write of `_progress` would not have protected the files, and some stores lack it.

**Tests.** `delayed_progress_of_a_longer_range_repeats_no_row`, `delayed_write_of_a_file_loses_no_row`, `delayed_progress_whose_records_have_expired_is_replaced_unless_a_file_is_missing`.

**Cost.** One synced commit for each range. Files that already overlap are not repaired.
