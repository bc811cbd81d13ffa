# Stores and slow links in the Python and TypeScript wallets

These wallets have since been [replaced by the Rust core](wallet-core.md), which kept the trie and the timeouts.
All figures are single runs on a busy 32-core machine, with a debug build of a devnet of 4 validators and 2 gateways.

## A corrupt store

One flipped bit in a closed store made both SDKs repay an idempotency key, and made Python pay another address. SQLite has
no checksums, and `classic-level` does not verify LevelDB's when it reads a table.

| option | result |
| --- | --- |
| A checksum beside each value | Not built. It misses a lost key, which is the case that pays twice. |
| A fixed number of buckets of key hashes | Not built. With 4,096 buckets and a million keys, one payroll transfer would rewrite about 20 MB. |
| A scan at each opening | Not built. It needs a new method in every user's `Store`, and misses damage while the wallet is open. |
| A Merkle trie of checksums in the same store | Chosen. A read verifies one path, for an absent key too, and only the migration lists keys. |

Its cost in Python, for 100,000 queued payments in commits of 4,000:

| | before | after |
| --- | --- | --- |
| CPU per `enqueue`d payment, in the last commit | 113 µs | 519 µs, of which 181 µs validate the recipient |
| bytes per payment | 210 | 533 |
| CPU to open with all of them unfinished | 2.2 s | 10.5 s |

The migration trusts what it finds, because format 1 has nothing to verify against.

The trie was not enough:

- **A lost tail is consistent.** Both databases discard their log after a corrupt record, which leaves a valid older state.
  SQLite now uses a rollback journal. LevelDB has none, so a file beside it counts the commits. Such a file beside SQLite's
  would have refused a backup that is restored by copying the one database file.
- **LevelDB aborted Node.js** with an assertion in `ExtractUserKey` during the first bit-flip test. `close` now records a hash
  of each table, and `open` verifies them. A table that was written since the last `close` can still abort the process.
- A flipped bit gave `in_use` in Python: after a UTF-8 error, the unfinished cursor kept SQLite's lock past `close`.

## The lock

A POSIX lock ends when its process closes any descriptor of the file, so a backup from within the process released it, in
LevelDB as well as SQLite. Python now also holds an `flock`. Node.js has none. `fs-native-extensions` 1.6.0 has one, but it
crashed Node.js 20.20 on import and has no build for musl. An abstract Unix socket needs no dependency, but covers only one
network namespace on Linux.

## Slow links

A request had 5 s in all, and a certificate repeats its transfer. Through a TCP proxy with one rate limit for each direction:

| payments | kbit/s | before | Python | TypeScript |
| --- | --- | --- | --- | --- |
| 4,096 | 900 | debited, no receipt in 70 s, over 5 MB uploaded | 12 s, 0.47 MB | 13 s, 0.47 MB |
| 8,192 | 256 | | 66 s, 0.94 MB | 68 s, 0.94 MB |
| 8,192 with memos of 64 bytes | 256 | | 131 s, 1.98 MB | 133 s, 1.98 MB |
| 1,000 | 80 | | 24 s, 0.12 MB | 24 s, 0.12 MB |

- The plan was to start the timeout once the request is written. `fetch` does not report that, and a socket's buffer accepts
  a request long before it leaves. So the size counts from the start, at 64 kbit/s. The price is that a gateway that accepts
  a transfer of 4,096 outputs and stays silent costs 64 s.
- A timeout that each received byte resets would let a gateway hold the wallet for ever. Each byte extends it instead. Even
  so, 4 MiB of spaces would earn 524 s, so a reply that exceeds its request by 96 KiB is read only after the other gateways fail.
- With the SDKs fixed, the row with memos still paid nothing in 170 s: the gateway allowed 30 s for a body that takes 31 s.
  It now applies the same rule.
- The wallet reads the payer's signed sequence before it delivers a certificate, which usually saves the second upload.

## Failover

The old client remembered its last successful gateway, and the wallet advanced that after a useless answer. On paper, a
gateway that gives useless reads and fails slot queries stays first for ever: the failure moves the client on, and the wallet
moves it back. Now the read, the slot query and the verdict on them are one operation, which each gateway gets in turn.
