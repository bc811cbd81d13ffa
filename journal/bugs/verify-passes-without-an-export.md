# `exporter verify` passed without an export

**Found by** a model that tested release 0.5.0. For an unmounted volume it verified 0 transfers and exited with 0, and it never read `records/_store`.

**Cause.** It listed only segments and checkpoints.

**Fix.** It fails if the identity is corrupt, or if there is neither an identity nor a segment. Segments alone still verify, as those of 0.4.0 do. Test: `directory_export_has_each_transfer_once_and_verifies_alone`.

**Cost.** None beyond one read.
