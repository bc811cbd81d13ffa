"""The futures of payments."""

import os
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from typing import cast

from ._runtime import can_block_thread
from .certificate import Receipt
from .errors import QuorumPayError

# A callback may wait for the thread that closes its wallet.
_CALLBACK_TIMEOUT_S = 5.0
_POLL_INTERVAL_S = 0.01
_thread_state = threading.local()


class ReceiptFuture(Future[Receipt]):
    """Runs callbacks once its whole batch has results, so a callback may read any of them."""

    batch: Future[None]
    pending_callbacks: "PendingCallbacks | None" = None

    def add_done_callback(self, fn: Callable[[Future[Receipt]], object]) -> None:
        if self.done():
            super().add_done_callback(fn)
            return
        futures = self.pending_callbacks.futures if self.pending_callbacks else {}

        def run_callback(_: object) -> None:
            was_in_callback = getattr(_thread_state, "is_in_callback", False)
            _thread_state.is_in_callback = True
            try:
                fn(self)
            finally:
                _thread_state.is_in_callback = was_in_callback
                del futures[token]

        futures[token := object()] = self
        super().add_done_callback(lambda _: self.batch.add_done_callback(run_callback))


class PendingCallbacks:
    """The callbacks of one wallet's futures that have not returned."""

    def __init__(self) -> None:
        self.futures: dict[object, ReceiptFuture] = {}
        self._process_id = os.getpid()

    def track_futures(self, futures: list[Future[Receipt]]) -> None:
        for future in futures:
            cast(ReceiptFuture, future).pending_callbacks = self

    def wait_for_callbacks(self, *, includes_unfinished: bool) -> bool:
        """Returns False if this thread cannot wait, or none returns for `_CALLBACK_TIMEOUT_S`."""
        is_in_callback = getattr(_thread_state, "is_in_callback", False)
        if not can_block_thread() or is_in_callback or os.getpid() != self._process_id:
            return False
        futures = self.futures.copy()
        tokens = {token for token in futures if includes_unfinished or futures[token].done()}
        progress_time = time.monotonic()
        while tokens and time.monotonic() < progress_time + _CALLBACK_TIMEOUT_S:
            time.sleep(_POLL_INTERVAL_S)
            if (remaining := {each for each in tokens if each in self.futures}) != tokens:
                tokens, progress_time = remaining, time.monotonic()
        return not tokens


PaymentResults = list[tuple[ReceiptFuture, Receipt | QuorumPayError]]


def settle_futures(results: PaymentResults) -> None:
    batch: Future[None] = Future()
    for future, result in results:
        future.batch = batch
        if isinstance(result, Receipt):
            future.set_result(result)
        else:
            future.set_exception(result)
    batch.set_result(None)
