# A running exporter continued in an outdated copy of its bucket

**Found by** a model that tested release 0.5.0. An S3 endpoint failed over to an asynchronous replica between two uploads. The exporter stayed ready, and the validator pruned 20 transfers that the replica lacked.

**Cause.** The exporter read the store's version once per session, and then overwrote it from memory, so the validator never saw the outdated one. Its check for the previous segment skipped buckets.

**Fix.** Each acknowledgment first reads the version again. The previous segment must exist before an upload, and the new one before the validator may prune, because a replica can get objects in any order.
A failed check ends the session, and the next one acts as after a restart: it fills the copy, or the validator refuses it.
Tests: `running_exporter_does_not_overwrite_an_outdated_identity` and `s3_export_has_no_hole_after_its_bucket_loses_the_last_segment`.

**Cost.** Three more requests per segment, which is once a minute by default. If a lifecycle rule deletes the newest segment of an idle network, the exporter now repeats the records that its validator still has, as it did after a restart.
