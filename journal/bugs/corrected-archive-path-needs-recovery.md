# Correcting `archive_directory` after payments needs a recovery

**Found by** a model that reviewed the storage, as a suspected regression from 0.3.0. It is none.

**Symptom.** A log resumes beside the archives in a wrong directory, and applies 100 payments. With the earlier path, it then needs a recovery, whereas 0.3.0 resumed.

**Cause.** The validator had written a snapshot, and a replay rebuilds only the archive entries after that. The earlier archives lack the others, so the refusal is necessary: a snapshot can refer to archived locks,
and recovering peers need the records. 0.3.0 had not yet reached `snapshot_interval_bytes`, because it counts payloads instead of whole frames. With a tenth of the interval, it refuses those archives too.

**Fix.** None in the code. The [runbook](../../docs/operations/runbook.md#missing-files) says to keep or move the current archives.
