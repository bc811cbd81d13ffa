# What the code assumes about the file system and its libraries

**Problem.** The in-memory disk and the simulator test the code against our own model of a disk, and the transport tests
test rustls against itself. A wrong belief about either passes every test. So each assumption was compared with a source:
Linux man-pages 6.03, and the source of rustls 0.23.49, borsh 1.9.0 and redb 5.0.1. This is reading, not fault injection on
real devices.

## Wrong, and fixed

| assumption | what the source says | change |
| --- | --- | --- |
| `fdatasync` on a newly opened descriptor reports earlier write-back errors. The archive opened each data file anew to sync it. | fsync(2): local file systems report an error to the descriptors "that were open on the file when the error was recorded". A later descriptor has no such guarantee, so a snapshot could have counted unwritten entries as durable. Their checksums would have caught it, but only at a read. | The sync uses the writer's own handles, which stay open until they are synced. No test shows the difference: the in-memory disk has no per-descriptor errors. |
| A data directory belongs to the network in the configuration. | Found by running a validator with a second genesis and the same keys: it started. Log entries name genesis accounts by index, and nothing stored named the network. | The first log entry and each snapshot hold the network id. |
| Commits overwrite preallocated segments, so a full disk cannot fail one. | Found by filling a tmpfs: the first commit of a new log came before the background thread had prepared a segment, so the first 16 MiB grew commit by commit, and the validator aborted. Logging the network id at start-up had made that race certain. | Start-up prepares one segment first. The last segment of a restored backup still grows. |
| A counter exists before its first increment. | The `metrics` macros register on first use, so the first sample of `archive_read_errors_total` would have been 1, from which no `increase()` follows. | Counters of rare events start at 0. |

## File system

| assumption | verdict |
| --- | --- |
| `fdatasync` flushes the device's cache, and a changed length. | Holds: fsync(2). |
| A creation or rename needs an `fsync` of the directory. | Holds, and storage and the key files do it. `genesis build` and `update` do not, for public files that can be built again. |
| `rename` replaces its target atomically. | rename(2) promises that to other processes, and says nothing on a power loss. That part rests on the file system's journal. If it fails, a missing or corrupt file starts a recovery. |
| `O_DIRECT` alone is not durable. | Holds: open(2). Each direct write is followed by `fdatasync`. |
| `fcntl(F_SETFL)` can set `O_DIRECT`, and a file system without it gives `EINVAL`. | fcntl(2) lists the flag. open(2) documents `EINVAL` for `open` only; any other error stops the start. |
| Direct writes and buffered reads of one segment can be mixed. Replay and online backup do that. | open(2) advises against it. Replay ends before the first direct write. A backup that read a stale page would end early at a checksum, and a restore always recovers. A stale page at a restart would put the log behind the watermark, which recovers too. Kept. |
| No `fork` runs during a direct write. | open(2) requires that. A validator starts no process. |
| `flock` on a directory excludes a second process, and ends with the process. | Holds on local file systems: flock(2). NFS needs a descriptor that is open for writing, which a directory never is, so the docs require local disks. |
| `ENOSPC` comes from a write, not from a sync. | Not everywhere: fsync(2) lists it, for NFS among others. The validator then aborts, which is safe. A test fills a real tmpfs, and restarts the validator on it. |
| `nice` affects one thread. | Holds on Linux only: getpriority(2). The call is compiled for Linux only. |

## rustls

| assumption | verdict |
| --- | --- |
| With raw public keys, the first peer certificate is the key. | Holds: `CommonState::peer_certificates`. |
| `verify_tls13_signature_with_raw_key` checks the handshake signature against that key. | Holds. It accepts any TLS 1.3 scheme of the provider, so the restriction to Ed25519 comes from our own check of the key's prefix. |
| A client completes the handshake although the server selected no ALPN protocol. | Holds, except for QUIC: `process_alpn_protocol`. `check_protocol` is therefore needed. |
| A connection can last for months. | AES-GCM has a limit of 2^24 records per key, hours at the peak. `send_plaintext` updates the keys by itself. |
| The loop around `read_tls` ends. | It fails while the plaintext buffer is full, and returns 0 forever after `close_notify`. The loop drains the buffer and checks `peer_has_closed` first. |

## borsh

| assumption | verdict |
| --- | --- |
| `from_slice` rejects trailing bytes, and a `bool` other than 0 or 1. | Holds. |
| A forged length allocates little. | At most 4 KiB for a list and 1 MiB for bytes, before the data arrives. Lists in messages use our bounded readers. |
| Every encoding is canonical. | Not for maps and sets, without the `de_strict_order` feature. No message has one. The snapshot's roster does, and is neither signed nor compared. |

## redb

| assumption | verdict |
| --- | --- |
| A commit is durable when it returns. | Holds: the default is `Durability::Immediate`, and our backend's `sync_data` is `fdatasync`. |
| With quick repair, opening after a crash reads little. | Holds. It also turns on two-phase commit. |
| Opening detects a damaged file. | Only with `set_check_integrity_on_open`; otherwise it may panic. The wallet sets that up to 128 MiB. **A larger damaged wallet can still panic**, although its values have checksums of their own. |
| `create_with_backend` refuses an empty file. | It creates a database. The wallet then finds no table, and reports corruption. |
| redb locks the file. | Not through a backend without lock methods. The wallet holds its own `flock`. |

## PostgreSQL and tokio-postgres

`crates/wallet-service/src/store/postgres/connector.rs` sets or checks each of these for every session.

| assumption | verdict |
| --- | --- |
| A session keeps the settings that it had at its start. | Only those that it has set itself. All others follow a reload, so `session.sql` sets each unconditionally. |
| A closed socket ends its session. | Not while the session waits for a lock or a standby, and not if the close is lost. Locks have a timeout, and a new session counts or ends its predecessors by `application_name`. |
| Ending a session undoes its commit. | Not during the wait for a synchronous standby, where the commit becomes visible unreplicated. Only sessions that await their client are ended. |
| A visible commit is on the synchronous standby. | Not after a restart of the primary, or a cancelled wait, which succeeds with a warning. [Reads are confirmed](bugs/unreplicated-commit-is-confirmed.md). |
| One statement holds no lock while its client is away. | It does between the messages `Execute` and `Sync`, and `idle_in_transaction_session_timeout` does not cover that. Each renewal ends such sessions. |
| The driver's `connect_timeout` bounds an attempt. | Only the TCP handshake, and each attempt starts at the first host. The service connects the socket itself. |
| The first host that answers is writable. | Only with `target_session_attrs`. The service checks `transaction_read_only`. |
| `text` holds any Unicode string without NUL. | Only with the encodings `UTF8` and `SQL_ASCII`. |
| A confirmed commit stays. | Not across a recovery or an asynchronous failover. [Counters](bugs/service-store-goes-back.md) detect that. |
