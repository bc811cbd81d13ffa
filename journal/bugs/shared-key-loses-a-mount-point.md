# Concurrent starts with one key lost a mount point

**Found by** a model that reviewed [the list of mount points](start-without-a-history-volume.md).

**Symptom.** Two exporters with one key started together. In 4 of 10 rounds the list lacked a line, and one of them then started without its volume.

**Cause.** Each read, extended and replaced the list without a lock.

**Fix.** They lock the key file meanwhile. The list cannot be locked, because it is replaced.

**Test.** `concurrent_starts_with_one_key_list_all_mount_points`.

**Cost.** A start waits for another one's update of the list.

[history-store-identity.md](../history-store-identity.md) replaces this mechanism.
