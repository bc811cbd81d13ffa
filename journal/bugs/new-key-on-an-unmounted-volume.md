# A new key that first started on an unmounted volume could not resume on its log

**Found by** the model that let [new keys resume](key-changes-end-the-network.md).

**Symptom.** The new key found only its predecessor's watermark, and announced a recovery. With the volume back, the intact log needed that recovery too, so the seat counted as a lost disk.

**Cause.** The watermark owned no incarnations of the new key, so the recovery announced the start of a range, which no log can resume in.

**Fix.** Beside a predecessor's watermark, a new key first collects the key attestations of a succession, and compares them with the watermark's incarnation. If none is later, the watermark gets the new key's first range,
and the recovery counts within it like any other. A returning log resumes in the recorded incarnation.

**Rejected.** Giving the watermark that range at once. The new key's announcement replaces the seat's entry in every view, and so hides a host on which the old key has recovered and voted.
The model finds two certificates without `AttestBeforeAnnouncement`.

**Tests.** `log_returns_after_a_new_key_has_announced_a_recovery`, which was an expected failure, and `announcement_of_a_new_key_hides_no_host_that_has_superseded_its_absent_log`.

**Cost.** One more round of requests before such a recovery.
