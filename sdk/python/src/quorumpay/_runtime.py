"""The event loop and the worker threads that all clients and wallets of a process share."""

import asyncio
import os
import socket
import sys
import threading
from collections.abc import Callable, Coroutine
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, TypeVar, cast

from .errors import WalletError

T = TypeVar("T")
_IO_THREAD_NAME = "quorumpay-io"
_CALL_THREAD_NAME = "quorumpay-call"


class _InheritedFalse(int):
    def __repr__(self) -> str:
        return "False"


# A thread inherits its creator's `daemon` value, so this false value identifies the non-daemon
# threads that run callbacks, and all their descendants.
_CALLBACK_DAEMON_FLAG = cast(bool, _InheritedFalse())


class _ThreadPool(ThreadPoolExecutor):
    def should_delay_exit(self) -> bool:
        return False

    def submit(self, function: Callable[..., T], /, *arguments: Any, **options: Any) -> Future[T]:
        """Once the main thread has ended, a pool refuses work, but other threads may still pay."""
        try:
            return super().submit(function, *arguments, **options)
        except RuntimeError as error:
            if "shutdown" not in str(error):
                raise
        is_daemon = _CALLBACK_DAEMON_FLAG if self.should_delay_exit() else True
        return start_thread(lambda: function(*arguments, **options), is_daemon=is_daemon)


class _CallbackPool(_ThreadPool):
    def should_delay_exit(self) -> bool:
        """The exit waits for the callbacks that start while it waits for an application thread.

        A callback's thread, or a descendant, does not count. Otherwise overlapping callbacks
        would prevent the exit.
        """
        return any(
            each.daemon is not _CALLBACK_DAEMON_FLAG
            for each in threading.enumerate()
            if not each.daemon and each.is_alive()
        )


class _ResolverPool(_ThreadPool):
    """Concurrent lookups of one name share one thread, so a silent name server delays no other."""

    def __init__(self) -> None:
        super().__init__()
        self._lookups: dict[object, Future[Any]] = {}

    def submit(self, function: Callable[..., T], /, *arguments: Any, **options: Any) -> Future[T]:
        if function is not socket.getaddrinfo:
            return super().submit(function, *arguments, **options)
        if arguments not in self._lookups or self._lookups[arguments].done():
            self._lookups[arguments] = start_thread(lambda: function(*arguments))
        return self._lookups[arguments]


class Runtime:
    def __init__(self) -> None:
        # An application's callback may wait for a wallet, and so for its store.
        self.store_pool = _ThreadPool(thread_name_prefix=_IO_THREAD_NAME)
        self.callback_pool = _CallbackPool()
        self.loop = asyncio.new_event_loop()
        self.loop.set_default_executor(_ResolverPool())
        threading.Thread(target=self.loop.run_forever, name=_IO_THREAD_NAME, daemon=True).start()


# By process id. A child keeps its parent's runtime, whose finalization would change their shared
# selector, and never takes its parent's lock, which a thread may have held at the `fork`.
_runtimes: dict[int, Runtime] = {}
_start_locks: dict[int, threading.Lock] = {}


def get_runtime() -> Runtime:
    process_id = os.getpid()
    with _start_locks.setdefault(process_id, threading.Lock()):
        if process_id not in _runtimes:
            _runtimes[process_id] = Runtime()
        return _runtimes[process_id]


def check_process(owner_id: int) -> None:
    """Raises `in_use` in a child that has inherited a wallet or store of the process `owner_id`."""
    if os.getpid() != owner_id:
        raise WalletError("in_use", f"process {owner_id} opened the store before a fork")


def start_thread(function: Callable[[], T], *, is_daemon: bool = True) -> Future[T]:
    """Runs `function` on its own thread, so that it delays nothing else if it blocks."""
    future: Future[T] = Future()
    future.set_running_or_notify_cancel()

    def run_function() -> None:
        try:
            future.set_result(function())
        except BaseException as error:
            future.set_exception(error)

    try:
        threading.Thread(target=run_function, name=_CALL_THREAD_NAME, daemon=is_daemon).start()
    except RuntimeError as error:
        # Python 3.12 starts no thread once the main thread has ended.
        if "shutdown" not in str(error):
            raise
        run_function()
    return future


def start_coroutine(coroutine: Coroutine[Any, Any, T]) -> Future[T]:
    """Runs `coroutine` on the shared event loop, from any thread."""
    return asyncio.run_coroutine_threadsafe(coroutine, get_runtime().loop)


def run_cleanup(coroutine: Coroutine[Any, Any, None]) -> None:
    """Runs `coroutine` for a `close`, which a finalizer may call on any thread and at any time.

    An I/O thread must not wait for itself, and a finalizing interpreter has no event loop.
    """
    if sys.is_finalizing():
        coroutine.close()
        return
    future = start_coroutine(coroutine)
    if can_block_thread():
        future.result()


def can_block_thread() -> bool:
    return not (sys.is_finalizing() or threading.current_thread().name.startswith(_IO_THREAD_NAME))
