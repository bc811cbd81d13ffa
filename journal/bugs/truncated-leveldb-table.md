# A truncated LevelDB table gave the wrong error

**Found by** a model that tested the SDKs.

**Symptom.** `LEVEL_IO_ERROR` or `stopped`, instead of `corrupt_store`.

**Cause.** `verifyTable` skipped a table without a footer.

**Fix.** Such a table is corrupt if the manifest names it.

**Test.** "truncated table is an error".
