# A sandbox's bind mount was required as a volume

**Found by** a model that reviewed [the list of mount points](start-without-a-history-volume.md).

**Symptom.** After a start under systemd's `StateDirectory=`, a start from a shell was refused, although no volume existed.

**Cause.** The sandbox mounts that directory on itself, and every mount was listed.

**Fix.** [Such a mount does not count](bind-mount-hides-an-absent-volume.md). Nor does one that contains the key, as a container's state directory does, since no start succeeds without the key.

**Tests.** `bind_mount_of_a_sandbox_is_not_required` and `mount_that_contains_the_key_is_not_required`.

**Cost.** None. A container's other bind mounts still count, so a start on its host with the same paths takes the removal of their lines.

[history-store-identity.md](../history-store-identity.md) replaces this mechanism.
