# A fork duplicated a Python wallet and damaged its store

A model that tested the SDKs let two forked workers pay through an inherited `Wallet`. Both got a receipt, and the payee was
paid once. A model that read the libraries' documentation found that a child's exit deleted its parent's SQLite journal,
after which a crash corrupted the store, and that children drew equal nonces.

## Cause

A child has the wallet's nonce generator, its `flock` and SQLite's page cache, so its fence check reads an old header. At its
exit, the interpreter closes the inherited connection. `rand::rng()` is not reseeded by a fork.

## Fix

- A wallet and a `SqliteStore` raise `in_use` in any process but the one that opened them, and closing them there has no
  effect. A `Client` starts a new engine in each process.
- The store holds a reference that only its own process releases. A module-level list would not do, because the interpreter
  clears it at exit.
- The checks compare process ids, because a server that forks from C need not run `os.register_at_fork`.
- `Transfer.build_randomized` draws from the operating system. Every other draw runs on the event loop's thread, which is new
  in a child.

Node.js has no fork that shares memory.

## Tests

The three `test_child*` tests of `sdk/python/tests/test_processes.py`.

## Cost

One `getpid` for each call. A child should not expect to open a store that its parent had open at the fork.
