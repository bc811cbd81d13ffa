# `no-watermark-copy` was ignored in a recreated directory

**Found by** a model that reviewed the recovery fixes, on real processes.

**Symptom.** f + 1 running validators lost their key or data directory. The operator created it again, with the marker, and the first recovery still waited for reports.

**Cause.** The validator opened the marker through the handle of the deleted directory. Opening also needs read access, which a marker that root creates may not give.

**Fix.** It calls `stat`, through the handle and by path. It writes nothing to the new directory. A restart there removes the marker.

**Test.** `marker_permits_reports_in_a_recreated_directory_and_without_read_access`.

**Cost.** One more system call per directory and second.
