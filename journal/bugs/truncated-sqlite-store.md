# A truncated SQLite store opened as a new one

**Found by** a model that reviewed the SDKs. A file of 0 or 1 bytes opened without an error, and its queued payments and idempotency keys were gone.

**Cause.** SQLite takes such a file for a new database. The Rust store reports it as corrupt, and Node.js has a separate commit count.

**Fix.** `SqliteStore` creates `PATH.created` once the schema is durable, and refuses a file without a header beside that marker. Refusing every empty file
would break programs that pass a temporary file, and a creation that a crash interrupts.

**Limit.** An empty file without its marker, or a deleted file, is exactly a new store.

**Test.** `test_truncated_file_is_an_error`.

**Cost.** One empty file. To reset a store, delete it instead of emptying it.
