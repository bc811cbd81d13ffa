"""Durable storage for one wallet."""

import ctypes
import os
import secrets
import sqlite3
import sys
import time
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, closing, contextmanager, suppress
from os import PathLike
from pathlib import Path
from typing import Protocol

import filelock

from ._fork import close_inherited_connection, get_call_lock
from ._runtime import check_process
from .errors import WalletError

_HEADER_BYTES = 100
_IDENTITY_BYTES = 16
# The longest write whose interruption keeps the identity.
_MAX_WRITE_NS = 30 * 10**9
_PRIMARY_CODE_MASK = 0xFF
# The statements are constant, so `SQLITE_ERROR` means a corrupt schema or file header.
_CORRUPTION_CODES = sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_ERROR, sqlite3.SQLITE_NOTADB
# The open connections, with the id of the process that opened each.
_connections: dict[Path, tuple[int, sqlite3.Connection]] = {}


class Store(Protocol):
    """A key-value store that only one wallet can have open at a time, across all processes.

    The wallet calls it from several threads, but never concurrently. Three members are optional:

    - `identity` is a string that is the same at each opening, and differs for each copy or backup
      of the store. Without it, the first payment after each opening takes seven more requests.
    - `list_keys()` returns every key. Migrating the entries of a release before 0.3.0 needs it.
    - `commit_fenced_batch(batch, key, token)` replaces `commit_batch`. In one transaction, it
      writes `batch` only if `key` has the value `token`, and returns whether it did. A store whose
      lock can expire needs it.
    """

    def read_value(self, key: str) -> str | None:
        """Returns the last committed value of `key`."""

    def commit_batch(self, batch: Mapping[str, str | None]) -> None:
        """Writes all of `batch` or none, and returns once that survives a power loss.

        A value of `None` removes its key.
        """

    def close(self) -> None:
        """Releases the store, so that another wallet can open it."""


class SqliteStore:
    """A `Store` in an SQLite file, whose lock the operating system releases with the process."""

    def __init__(self, path: str | PathLike[str]) -> None:
        """Opens or creates the file. Raises `WalletError("in_use")` if it is open elsewhere."""
        self._path, self._process_id = Path(path).resolve(), os.getpid()
        with self._translate_errors(), ExitStack() as resources:
            # SQLite's POSIX lock ends when the process closes any descriptor of the file, as a
            # backup does. This lock belongs to its own descriptor.
            lock = filelock.FileLock(f"{self._path}.lock", timeout=0, thread_local=False)
            resources.enter_context(lock)
            if (entry := _connections.get(self._path)) and entry[0] != self._process_id:
                close_inherited_connection(entry[1], self._path)
            marker_path = Path(f"{self._path}.created")
            self._check_truncation(marker_path)
            _remove_unwritable_file(marker_path)
            self.identity = self._read_identity(marker_path)
            with suppress(OSError), marker_path.open("r+b", buffering=0) as self._marker:
                # SQLite may roll back a journal.
                self._write_identity(is_writing=True)
            self._connection = sqlite3.connect(self._path, timeout=0, check_same_thread=False)
            resources.callback(self._connection.close)
            self._connection.text_factory = bytes.decode
            # SQLite silently discards a write-ahead log from its first corrupt frame. With a
            # rollback journal, every commit is in the database file.
            self._connection.executescript(
                """
                PRAGMA locking_mode = EXCLUSIVE;
                PRAGMA synchronous = EXTRA;
                PRAGMA fullfsync = ON;
                PRAGMA journal_mode = DELETE;
                BEGIN EXCLUSIVE;
                CREATE TABLE IF NOT EXISTS entries (key TEXT PRIMARY KEY, value TEXT NOT NULL);
                COMMIT;
                """
            )
            marker_path.touch()
            self._marker = resources.enter_context(marker_path.open("r+b", buffering=0))
            self._write_identity()
            _connections[self._path] = self._process_id, self._connection
            resources.callback(_connections.pop, self._path, None)
            # A child that closed the connection would delete or roll back its parent's journal.
            # This reference keeps the interpreter from closing it, even at its exit.
            self._resources = resources.pop_all()
            ctypes.pythonapi.Py_IncRef(ctypes.py_object(self._resources))

    def __del__(self) -> None:
        if not sys.is_finalizing():
            SqliteStore.close(self)

    def read_value(self, key: str) -> str | None:
        values = self._select_column("SELECT value FROM entries WHERE key = ?", key)
        return values[0] if values else None

    def list_keys(self) -> list[str]:
        return self._select_column("SELECT key FROM entries NOT INDEXED")

    def commit_batch(self, batch: Mapping[str, str | None]) -> None:
        removed = [(key,) for key, value in batch.items() if value is None]
        written = [(key, value) for key, value in batch.items() if value is not None]
        with self._translate_errors(), self._connection as transaction:
            self._write_identity(is_writing=True)
            transaction.executemany("DELETE FROM entries WHERE key = ?", removed)
            transaction.executemany("REPLACE INTO entries VALUES (?, ?)", written)
        self._write_identity()

    def close(self) -> None:
        # It is atomic, so only one caller releases the reference.
        resources = vars(self).pop("_resources", None)
        if resources and os.getpid() == self._process_id:
            ctypes.pythonapi.Py_DecRef(ctypes.py_object(resources))
            with get_call_lock():
                resources.close()

    def _read_identity(self, marker_path: Path) -> str:
        """Returns a new identity unless the database file is as the last write has left it.

        No copy keeps the inode and the change time, even one over the same file.
        """
        with suppress(FileNotFoundError, ValueError):
            identity, inode, earliest, latest = marker_path.read_bytes().decode().split()
            status = self._path.stat()
            if status.st_ino == int(inode) and int(earliest) <= status.st_ctime_ns <= int(latest):
                return identity
        return secrets.token_hex(_IDENTITY_BYTES)

    def _write_identity(self, *, is_writing: bool = False) -> None:
        """Records the change times that the file can have, also if a kill interrupts a write.

        A lost or failed record only changes the identity, so it is not synced.
        """
        with suppress(OSError):
            status = self._path.stat()
            latest = time.time_ns() + _MAX_WRITE_NS if is_writing else status.st_ctime_ns
            text = f"{self.identity} {status.st_ino:040} {status.st_ctime_ns:020} {latest:020}"
            self._marker.seek(0)
            self._marker.write(text.encode())

    def _check_truncation(self, marker_path: Path) -> None:
        """SQLite takes an empty file for a new database. `marker_path` shows that it held one."""
        if not self._path.exists():
            marker_path.unlink(missing_ok=True)
        elif (size := self._path.stat().st_size) < _HEADER_BYTES and marker_path.exists():
            raise WalletError(
                "corrupt_store",
                f"{self._path} is truncated to {size} bytes; replace it with a backup or delete "
                "it, and restore the wallet",
            )

    def _select_column(self, statement: str, *parameters: str) -> list[str]:
        # An unfinished cursor would keep SQLite's lock after `close`.
        with self._translate_errors(), closing(self._connection.cursor()) as cursor:
            return [str(value) for (value,) in cursor.execute(statement, parameters)]

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        check_process(self._process_id)
        try:
            with get_call_lock():
                yield
        except (filelock.Timeout, sqlite3.DatabaseError, UnicodeDecodeError) as error:
            code = getattr(error, "sqlite_errorcode", 0) & _PRIMARY_CODE_MASK
            if code == sqlite3.SQLITE_BUSY or isinstance(error, filelock.Timeout):
                raise WalletError("in_use", f"another wallet has opened {self._path}") from error
            if code in _CORRUPTION_CODES or isinstance(error, UnicodeDecodeError):
                raise WalletError("corrupt_store", f"{self._path}: {error}") from error
            raise


def _remove_unwritable_file(path: Path) -> None:
    """The file may have another owner. SQLite's journal needs a writable directory too."""
    try:
        with suppress(FileNotFoundError):
            path.open("r+b").close()
    except PermissionError:
        path.unlink()
