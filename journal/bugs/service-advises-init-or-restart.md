# A damaged embedded store advised `init` or a restart

It was a known issue of release 0.5.0.

- **How it showed.** Without its `watermark`, the service advised `init`, which fails. After a compaction had met a damaged block, it advised a restart, which does not help.
- **Cause.** The advice depended on where the error occurred, and not on what it was.
- **Fix.** A directory that has shards but no watermark, and any error of the tables that is not one of I/O, advise a backup.
- **Test.** `missing_watermark_and_damaged_table_call_for_a_backup`. It has no cost.
