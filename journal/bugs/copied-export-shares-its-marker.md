# A copied export shared its marker with the mount point

**Found by** a model that reviewed [the fix for unmounted volumes](unmounted-export-volume.md).

**Symptom.** An export was copied to a volume, which was mounted over the original. A later unmount went unnoticed, and the volume got 84 of 473 transfers. Parquet got 33 of 426.

**Cause.** A writer reused the marker that it found, and both directories had it.

**Fix.** A writer renames the marker at its start, and whenever it finds it in a directory with another device, inode or creation time. Renaming it only at the start would miss
a copy that is mounted while the writer runs. Creating a second file would need a free inode, and could mark the mount point during an unmount.

**Test.** `unmount_of_a_copy_of_the_mount_point_is_noticed`.

**The replaced test.** `known_issue_unmount_from_a_copy_goes_unnoticed` bound a directory, put a copy with its current marker at the path, and expected a refusal.
Those steps succeed, as they must: they are the mount of a copy, in which a writer continues. The old test took them for the unmount, which looked the same while no marker
was ever renamed. Now the directory below a volume has an earlier name of the marker. The new test runs the old steps as the mount, then unmounts, and expects the refusal there.

**Cost.** One more `stat` for each check. After a writer has continued in a copy, a return to the original needs a restart. So does a copy from before its start.
