# `no-watermark-copy` was ignored in a recreated directory

**Found by** a model that reviewed the recovery fixes, on real processes.

**Symptom.** f + 1 running validators lost their key or data directory. The operator created it again, with the marker, and the first recovery still waited for reports.

**Cause.** The validator opened the marker through the handle of the deleted directory. Opening also needs read access, which a marker that root creates may not give.

**Fix.** It calls `stat`, through the handle and by path. It writes nothing to the new directory. A restart there removes the marker.

**Test.** `marker_permits_reports_in_a_recreated_directory_and_without_read_access`.

**Cost.** One more system call per directory and second.

## The marker then outlived its loss

**Found by** a model that reviewed that fix, on real processes.

**Symptom.** The operator created the marker on a bare mount point, and mounted the volume again. After the next unmount, the validator reported without a new declaration.

**Cause.** Only its removal limited a marker to one loss, and the mount hid it from that.

**Fix.** The name has a random suffix, which is new for each loss, and which `/ready` and the log give. The removal is deleted.

**Rejected.** Removing the marker when it is read fails on a mount point that belongs to root. Comparing its time with that of the loss makes safety depend on a clock.

**Test.** `marker_on_a_bare_mount_point_does_not_cover_the_next_unmount`.

**Cost.** The operator copies the name from each validator's `/ready`, and the empty file stays.
