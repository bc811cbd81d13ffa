# A scrub test raced a snapshot

**Found by** a model that ran the tests. `snapshot_beyond_repair_is_written_again` failed in 4 of 48 runs under load, because the file that it had damaged was gone.

**Cause.** The test waits for one snapshot for each transfer, but the vote and the record can each start one. A snapshot that is still in progress replaces a small `snapshot.base.N`, as designed.

**Fix.** If that file is replaced, the test damages its successor, once. It still requires a repair in place.
