# TypeScript stores could be lost

## Cause

- Without the `flock` program, `FileStore` fell back to a token. No token stops a compaction that the previous writer has started, so a copy of an open
  store, followed by an opening in another container, could corrupt it. Any exit code of `flock` other than 1 also counted as a lock.
- A browser may evict IndexedDB, and only a source comment said so.

## Fix

`FileStore.open` fails unless `flock` has succeeded. That breaks images without the program, and processes that may start no child, with a message that
names both. The token and the abstract socket only served that fallback, and are deleted. An old store keeps an unused file `writer-token`.

`IndexedDbStore.open` calls `navigator.storage.persist()`, and fails on a denial unless `allowEviction` is set. Headless Chromium denies it by default, so the
test sees the denial first, and then grants the permission.

Both failures are a plain `QuorumPayError`, because they describe the environment and no state of a wallet.

## The lock ended too early

`close` closed LevelDB and the locked file concurrently, so the lock could end during a compaction. With five contending writers, an opening failed with `ENOENT`
for a deleted table in 2 of 8 runs of 30 s. None lost a commit, but after a copy nothing else excludes a second writer. The locked file now closes last.
