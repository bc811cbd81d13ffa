# An indexer refused a database on its own volume

**Found by** a model that reviewed the fixes of the history, as a lead from the code.

**Symptom.** The first start failed if `data/log` held only `lost+found`.

**Cause.** The [check of the manifests](indexer-manifest-damage.md) took any entry for a database. A rebuild also renamed `data/indexes`,
which fails for a mount point and discards a symbolic link. Every upgrade from 0.3.0 rebuilds.

**Fix.** Only the database's own names count. A rebuild deletes those, `version` first, and keeps the directory.

**Test.** `databases_are_created_and_rebuilt_on_their_own_volumes`, with symbolic links. No real mount was tested.

**Cost.** A log in an existing directory was not created atomically, which [was fixed later](interrupted-first-indexer-start.md).
