# A bind mount hid an absent history volume

**Found by** a model that reviewed [the list of mount points](start-without-a-history-volume.md).

**Symptom.** Behind systemd's `ReadWritePaths=` or Docker's `--volume`, an exporter started without its listed volume, which got 37 of 65 transfers.

**Cause.** The bind mount of a bare mount point is itself a mount point.

**Fix.** A mount that shows the directory that it covers does not count; `/proc/self/mountinfo` tells. In a container the covered directory is in the image, so that test
does not apply. Each line therefore also states whether the volume was another file system than the key's, and such a path is refused once it is on the key's.

**Rejected.** A device number changes across reboots, and a file system's id with each replacement of a lost disk. The mount's root in `mountinfo` changes when a btrfs subvolume replaces a disk.

**Tests.** `bind_mount_of_a_sandbox_does_not_hide_an_absent_volume` and `container_refuses_a_bare_mount_point_and_accepts_a_new_volume`. They make the mounts themselves, without systemd or Docker.

**Cost.** Replacing a volume by a bind mount from the key's file system takes the removal of its line.

**Still open.** A container accepts a bare mount point on a third file system, which it cannot tell from an empty replacement there:
`known_issue_container_accepts_a_bare_mount_point_outside_the_file_system_of_the_key`.

[history-store-identity.md](../history-store-identity.md) replaces this mechanism.
