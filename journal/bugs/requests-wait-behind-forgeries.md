# Requests waited behind a series of verifications

**Found** by a model that reread [the change](../one-write-per-tick.md) which caused it. No release had it.

**How it showed.** In the gateway's simulation, forgeries from new clients kept a read waiting for as long as they arrived: 54 ms instead of 7.

**Cause.** Requests wait for the verification of their tick's payments, until 3 ms after its start. A verification without a valid new transfer gives no batch, so the next
started at once, and began another 3 ms.

**Fix.** The first waiting request fixes the deadline. It costs nothing.

**Test.** `read_waits_for_no_series_of_verifications_without_a_batch` failed before the fix. It was not run on separate processes.
