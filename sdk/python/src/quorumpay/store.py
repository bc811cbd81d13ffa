"""Durable storage for one wallet."""

import sqlite3
from collections.abc import Mapping
from os import PathLike
from typing import Protocol

from .errors import WalletError


class Store(Protocol):
    """A key-value store that only one wallet can have open at a time, across all processes.

    The wallet calls it from several threads, but never concurrently.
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
        self._connection = sqlite3.connect(path, timeout=0, check_same_thread=False)
        try:
            self._connection.executescript(
                """
                PRAGMA locking_mode = EXCLUSIVE;
                PRAGMA journal_mode = WAL;
                PRAGMA synchronous = FULL;
                PRAGMA fullfsync = ON;
                BEGIN EXCLUSIVE;
                CREATE TABLE IF NOT EXISTS entries (key TEXT PRIMARY KEY, value TEXT NOT NULL);
                COMMIT;
                """
            )
        except sqlite3.Error as error:
            self._connection.close()
            if error.sqlite_errorcode == sqlite3.SQLITE_BUSY:
                raise WalletError("in_use", f"another wallet has opened {path}") from error
            raise

    def read_value(self, key: str) -> str | None:
        row = self._connection.execute("SELECT value FROM entries WHERE key = ?", [key]).fetchone()
        return None if row is None else str(row[0])

    def commit_batch(self, batch: Mapping[str, str | None]) -> None:
        with self._connection as transaction:
            for key, value in batch.items():
                if value is None:
                    transaction.execute("DELETE FROM entries WHERE key = ?", [key])
                else:
                    transaction.execute("REPLACE INTO entries VALUES (?, ?)", [key, value])

    def close(self) -> None:
        self._connection.close()
