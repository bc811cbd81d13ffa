# `committee update` writes a network file that nothing loads

**Found by** a model that reviewed release 0.5.0.

**Symptom.** After about 1,450 key changes at n = 4, or 180 at n = 40, the file exceeded the limit of 1 MiB for all TOML files. `update` had replaced the loadable one.

**Cause.** That limit was older than key changes, of which a network may have 4,096.

**Fix.** A network file may have 32 MiB, and no command writes a larger one. Nearby, the rename is now synced, and `genesis build` no longer overwrites a file with key changes.

**Test.** `network_file_loads_with_the_most_key_changes`.

**Cost.** A program verifies every change of its file at each start.
