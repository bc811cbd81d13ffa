# A table that is damaged while its store is open aborts Node.js

**Open.** The known issues of release 0.5.0 listed it. Nothing is paid wrongly, and the next opening reports `corrupt_store`.

**Cause.** `classic-level` has no option that makes LevelDB verify checksums, and its build keeps LevelDB's assertions. A damaged key length fails one.

| option | result |
| --- | --- |
| Verify a table again before a read | Damage can follow the check, and a compaction reads tables on its own thread |
| A worker thread | `abort` ends the whole process |
| `node:sqlite` | Node.js 20, which the SDK supports, lacks it |
| LevelDB in a child process | Built as a prototype. The application survives, and gets an error |

The prototype, in three alternating runs on 8 cores of a machine with a load of 72:

| | in the process | in a child |
| --- | --- | --- |
| Opening | 12 to 24 ms | 156 to 181 ms |
| One read | 36 to 69 µs | 121 to 205 µs |
| A commit of 20,000 entries | 280 to 376 ms | 428 to 457 ms |
| Resident memory of the child, after that commit | | 104 MB |

Every open store would pay that, and a child would hold the lock for a moment after its parent was killed. The wallet stops and needs a restore in either case, so it was not adopted.
An application that must survive can give the wallet a `Store` of its own.

**Test.** "known issue: table that is corrupted while its store is open aborts the process".
