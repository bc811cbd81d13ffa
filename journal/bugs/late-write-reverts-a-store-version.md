# A late S3 write made a validator refuse its export

It was a known issue of release 0.5.0.

**Symptom.** A bucket applied a write of `records/_store` after the exporter had restarted and written newer versions. The intact export then looked like an outdated copy, and pruning waited for `init --adopt`.
Two exporters with one location could revert each other's version in the same way.

**Cause.** The write was unconditional.

**Fix.** It names the ETag that the preceding check has read. Directories need nothing, because no write outlasts its process.

**Rejected.** An object for each version: the exporter deletes nothing, so each segment would leave a second object.

**Test.** `s3_export_continues_after_a_late_write_of_its_identity` holds the write in a proxy in front of SeaweedFS.

**Cost.** The bucket must support `If-Match` in a write, besides the `If-None-Match` of segments.

## Not changed: a backup from before 0.5.0

Its first `init --adopt` replaces no store. That command is also the conversion that the start's error advises. A store without an identity under an unmounted volume is the same input,
and would replace the real store at the first attempt. Only the second run shows that the operator means a replacement.
