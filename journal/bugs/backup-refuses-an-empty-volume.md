# A backup refused the root of an empty ext4 volume

**Found by** a model that replayed other systems' incidents.

`validator backup` said that its destination was not empty, because `OsDisk::list_files` returned `lost+found`. It now omits that name, for every caller.

**Test.** `root_of_a_new_ext4_volume_is_empty`.

**Cost.** None.
