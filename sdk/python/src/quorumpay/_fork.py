"""Keeps SQLite's process-wide state usable in a forked child."""

import os
import sqlite3
import threading
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from weakref import WeakSet

_thread_state = threading.local()
_call_locks: "WeakSet[threading.RLock]" = WeakSet()
_registry_lock = threading.RLock()
_held_locks = ExitStack()


def get_call_lock() -> "threading.RLock":
    """Returns the lock that this thread holds around each call into SQLite.

    A `fork` waits for those of all threads, or its child could inherit a locked mutex of SQLite.
    """
    lock: threading.RLock | None = getattr(_thread_state, "lock", None)
    if lock is None:
        with _registry_lock:
            lock = _thread_state.lock = threading.RLock()
            _call_locks.add(lock)
    return lock


def close_inherited_connection(connection: sqlite3.Connection, path: Path) -> None:
    """Ends SQLite's record of the parent's lock, unless another process has `path` open."""
    with suppress(BlockingIOError, FileNotFoundError), path.open("r+b") as file:
        os.lockf(file.fileno(), os.F_TLOCK, 0)
        # Closing deletes the journal, so a read first rolls back any interrupted commit.
        with closing(sqlite3.connect(f"{path.as_uri()}?vfs=unix-none", uri=True)) as reader:
            reader.execute("PRAGMA schema_version").fetchall()
            connection.close()


def _acquire_locks() -> None:
    _held_locks.enter_context(_registry_lock)
    for lock in list(_call_locks):
        _held_locks.enter_context(lock)


def _release_locks() -> None:
    _held_locks.pop_all().close()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(
        before=_acquire_locks, after_in_parent=_release_locks, after_in_child=_release_locks
    )
