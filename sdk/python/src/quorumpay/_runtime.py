"""The event loop and the worker threads that all clients and wallets of a process share."""

import asyncio
import os
import threading
from collections.abc import Callable, Coroutine
from concurrent.futures import Future, ThreadPoolExecutor
from functools import cache
from typing import Any, TypeVar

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


class Runtime:
    def __init__(self) -> None:
        # An application's signer or callback may block, or wait for a wallet, and so for its store.
        self.signer_pool, self.callback_pool = _ThreadPool(), _ThreadPool()
        self.loop = asyncio.new_event_loop()
        self.loop.set_default_executor(_ThreadPool())
        threading.Thread(target=self.loop.run_forever, name="quorumpay", daemon=True).start()


_start_lock, _start_runtime = threading.Lock(), cache(Runtime)
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_start_runtime.cache_clear)


def get_runtime() -> Runtime:
    with _start_lock:
        return _start_runtime()


def start_coroutine(coroutine: Coroutine[Any, Any, T]) -> Future[T]:
    """Runs `coroutine` on the shared event loop, from any thread."""
    return asyncio.run_coroutine_threadsafe(coroutine, get_runtime().loop)
