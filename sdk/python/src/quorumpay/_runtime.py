"""The event loop and the worker threads that all clients and wallets of a process share."""

import asyncio
import os
import socket
import threading
from collections.abc import Callable, Coroutine
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, TypeVar

from .errors import WalletError

T = TypeVar("T")


class _ThreadPool(ThreadPoolExecutor):
    def submit(self, function: Callable[..., T], /, *arguments: Any, **options: Any) -> Future[T]:
        """Once the main thread has ended, a pool refuses work, but other threads may still pay."""
        try:
            return super().submit(function, *arguments, **options)
        except RuntimeError as error:
            if "shutdown" not in str(error):
                raise
        future: Future[T] = Future()
        future.set_result(function(*arguments, **options))
        return future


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
        self.store_pool, self.callback_pool = _ThreadPool(), _ThreadPool()
        self.loop = asyncio.new_event_loop()
        self.loop.set_default_executor(_ResolverPool())
        threading.Thread(target=self.loop.run_forever, name="quorumpay", daemon=True).start()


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


def start_thread(function: Callable[[], T]) -> Future[T]:
    """Runs `function` on its own thread, so that it delays nothing else if it blocks."""
    future: Future[T] = Future()
    future.set_running_or_notify_cancel()

    def run_function() -> None:
        try:
            future.set_result(function())
        except BaseException as error:
            future.set_exception(error)

    try:
        threading.Thread(target=run_function, daemon=True).start()
    except RuntimeError:
        # Python 3.12 starts no thread once the main thread has ended.
        if threading.main_thread().is_alive():
            raise
        run_function()
    return future


def start_coroutine(coroutine: Coroutine[Any, Any, T]) -> Future[T]:
    """Runs `coroutine` on the shared event loop, from any thread."""
    return asyncio.run_coroutine_threadsafe(coroutine, get_runtime().loop)
