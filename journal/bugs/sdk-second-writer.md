# An SDK store admitted a second writer, and the first gave wrong answers

[The entry on lost TypeScript stores](typescript-stores-are-lost.md) removes the token, and requires `flock`.

A model that tested the SDKs let the lease of a custom store expire. After the next holder had paid an order, the first
cancelled it successfully and reported it as `not_sent`. It also opened two wallets on one store object, and both sent a
transfer for one sequence. The journal already said that a Node.js process loses its lock by copying its store.

## Cause

- The fence was checked only in steps that write, and other steps answered from the cache.
- Without `commit_fenced_batch`, reading the fence and committing are two calls.
- The abstract socket that backs LevelDB's POSIX lock covers one network namespace.

## Fix

- Every step checks the fence before its results are published.
- A store object without a fenced commit is refused while a wallet owns it, and that refusal does not close it.
- Node.js passes a descriptor to the `flock` program. The lock belongs to the open file, so it outlasts that child. macOS and
  the BSDs use `O_EXLOCK`, which we could not run.

A socket file in the store's directory would also cross namespaces, but `fs.cp` refuses to copy a socket. So on Linux without
the `flock` program, the lock can still be lost. Each opening therefore writes a random token to a file, which the store checks before each
operation and after each commit. The later opening wins, as with an expired lease.

Our first version wrote the token after opening LevelDB, so that a refused opening would stop no healthy writer. A model that reviewed it got
`corrupt_store` in 24 of 40 runs with a busy first writer, which counted commits to a log that the opening had replaced. An opening now tests LevelDB's lock,
writes the token, and only then reads the log. A commit counts only if the token is unchanged after it.

**Not fixed.** No token stops a compaction that the first writer has started, which can still make the store `corrupt_store`. Refusing to open without
`flock` would break programs in images that lack it. `store.test.ts` has the expected failure.

## Tests

`test_previous_writer_reports_no_paid_order_as_unpaid`, `test_store_object_has_one_wallet`, and in `store.test.ts` "store
object has one wallet" and those with "copied store" or "second opening" in their names.
Both SDKs' tests of a second writer shared one store object, and now use two objects over the same entries.

## Cost

One read of the store in each step that does not write, and one short child process at each `FileStore.open` on Linux.

## Regressions

A model that reviewed the fix called `get_progress` while a custom store's database restarted, and the wallet stopped: every error of the
new read was fatal. If a step has written nothing, an I/O error now fails only its calls. Test: `test_failed_read_fails_only_its_call`.

It also saw `FileStore.open` fail under the permission model of Node.js, which forbade the child process. That now counts as a missing
`flock`. Test: "store opens without the permission for child processes".
