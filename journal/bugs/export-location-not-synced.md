# An exporter acknowledged segments in a directory that was not durable

**Found by** a model that reviewed [the fix for unmounted volumes](unmounted-export-volume.md).

**Symptom.** A trace of the exporter had no sync of the location between the creation of `records` and the first stored segment. A power loss could drop the whole export.

**Cause.** The library syncs only the parents of directories that it creates itself, and that fix created `records` first. A kill between the library's creation of a
group's directory and its sync had the same effect.

**Fix.** A writer syncs the location when it binds it, and all three directories after each segment.

**Test.** `new_records_directory_is_durable_before_its_first_segment`.

**Cost.** Three directory syncs for each segment, which were not timed.
