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

One `getpid` for each call.

## Second fix

A model that reviewed the fix forked while wallets were paying, and 4 of 149 children hung in `sqlite3.connect`. By their stacks,
another thread had held a global mutex of SQLite. Each thread now holds its own lock during a store's calls, and a `fork` takes them all.
So a `fork` waits for commits in progress. A fork from C without Python's hooks, or the application's own use of SQLite, is not covered:
`test_known_issue_fork_from_c_interrupts_a_call_into_sqlite`. Such a child can hang, and still cannot use its parent's wallet.

A child could also never reopen a store that was open at the fork, because its inherited connection kept SQLite's record of the lock.
It now closes that connection once it holds both file locks. Closing deletes the journal, so a second connection first rolls back any
interrupted commit.

Tests: `test_fork_waits_for_calls_into_sqlite` and `test_child_reopens_a_store_after_its_parent_has_ended`.

## Failed attempts for a fork from C

**Hooks in `pthread_atfork`,** so that every fork would wait. They need the interpreter: a fork in a C `atexit` handler then
ended in a segmentation fault, and one on a C thread deadlocked while its caller held the GIL.

**Trying SQLite's global mutexes through `ctypes`** before a child opens a store, to raise `in_use`. A model that reviewed it deadlocked ordinary
`multiprocessing` workers in 3 of 3 runs: one thread held a mutex and awaited the GIL, and another the reverse. We reverted it.
`ctypes.PyDLL` passed one run, but the interpreter can still switch threads between the two calls.
