# A power loss destroyed an example's key, or blocked a Node.js store

A model that tested the clients shut ext4 down without a flush. Both `pay_order` examples then had an empty seed for a funded
address, and a `FileStore` whose creation was interrupted never opened. A simulated torn table made an intact store fail with
`corrupt_store`. The model also found that `SqliteStore("")` lost its payments at `close`.

## Cause

- The examples never synced the seed.
- LevelDB's `NewDB` syncs `CURRENT`, but not the manifest that it names.
- The store verified every table, even one that LevelDB had not synced or recorded yet.
- SQLite takes an empty path for a temporary database.

## Fix

- The examples sync a temporary file, link it, and sync the directory and its parent.
- `FileStore` removes a `CURRENT` that names the first manifest, if no table, log or commit count has a byte. It syncs its
  directory and the parent after opening.
- A table that fails its checksums is an error only if the manifest names it, or cannot be read. Letting LevelDB open first, and
  delete the table itself, could start a compaction of a corrupt table, which aborts the process.
- `SqliteStore` opens the resolved path.
- The migration of a store from before 0.3.0 compares each signed or final payment with its transfer, and that with its signature or id.

## Not fixed

That old format has no checksum. A changed idempotency key or unsigned output gives exactly the store of a wallet that was asked for
that payment, so no migration can detect it. The migration [now asks for confirmation](../unconfirmed-migrations.md).

A table that is damaged while its store is open can abort Node.js, at an assertion in LevelDB. `classic-level` ignores
`verifyChecksums` and `paranoidChecks`, and the abort ends the process from a worker thread too: we tried both. A check before each
read would miss compactions. A child process or another database would work, and we built neither: the permission model forbids the first, and the second
migrates every store. The abort is a crash like any other, and the next opening verifies the tables.

We then tried two more designs as prototypes on `classic-level` 3.0.0, its newest release.

| design | result |
| --- | --- |
| Compare each table's change time before every read and commit | It reported a write before a read in 5 of 5 runs. Node.js still aborted in 5 of 5 if the time was unchanged, as after a disk's error, and in 5 of 5 if the write fell between a commit and its compaction. |
| Read every entry at the opening, and raise the write buffer so that nothing is compacted | A million entries of 200 bytes took 5.4 s and 682 MiB on a loaded machine, and both grow with the history. An opening can still start a compaction. |

The first covers only a program that overwrites the store's files, at a system call per table and read. The second would stop large intact stores. We kept neither.

## Tests

In `store.test.ts`, the two tests with "power loss" in their names and "example syncs its seed before it prints the address".
`test_example_syncs_its_seed_before_it_prints_the_address`, `test_empty_path_is_no_temporary_store` and
`test_damage_to_what_format_1_has_signed_is_an_error`. The expected failure is
"known issue: table that is corrupted while its store is open aborts the process".

## Cost

Two directory syncs at each `FileStore.open`. `SqliteStore(":memory:")` now names a file.
