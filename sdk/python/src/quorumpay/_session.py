"""One open wallet of the Rust core. Its coroutines run on the shared event loop."""

import asyncio
import inspect
import os
import threading
from collections.abc import Sequence
from concurrent.futures import Future
from dataclasses import dataclass
from datetime import UTC, datetime
from typing import Any, Literal
from weakref import WeakValueDictionary

from ._core import build_error, check_amount
from ._receipts import ReceiptFuture
from ._runtime import get_runtime, start_thread
from .certificate import AnyCertificate, Receipt, tag_certificate
from .client import Client
from .crypto import AsyncSigner, Signer, SigningKey
from .errors import FormatError, GatewayError, QuorumPayError, WalletError
from .store import Store

KeyOrigin = Literal["generated", "imported"]

# Twice the requests of a restore. It bounds the threads that a blocked signer keeps.
_MAX_SIGNER_CALLS = 64
# By the `id` of the store, which need not be hashable.
_store_owners: WeakValueDictionary[int, "Session"] = WeakValueDictionary()

# The last second of the year 9999. `datetime.max` rounds up beyond it.
_MAX_UNIX_TIME_S = 253_402_300_799


@dataclass(frozen=True, kw_only=True)
class Payment:
    """A request to pay `amount` base units to the address `recipient`.

    `key` is the caller's name for it, such as an order number. A wallet pays each key at most once.
    From `expires_at` on, which needs a time zone, the wallet ends it with the code `expired` if it
    still can.
    """

    key: str
    recipient: str
    amount: int
    memo: bytes = b""
    expires_at: datetime | None = None


@dataclass(frozen=True, kw_only=True)
class UnfinishedPayment(Payment):
    """A payment that the wallet holds."""

    is_signed: bool


@dataclass(frozen=True, kw_only=True)
class FailedPayment(Payment):
    """A stored payment that has ended with `error`."""

    error: QuorumPayError


@dataclass(frozen=True, kw_only=True)
class Refund:
    """A request to return a received payment, which `certificate` proves, to its sender.

    `output_index` defaults to the certificate's first output. A partial refund has an `amount` and
    its own `key`. `recipient` replaces the sender.
    """

    certificate: AnyCertificate
    output_index: int | None = None
    key: str | None = None
    amount: int | None = None
    recipient: str | None = None


@dataclass(frozen=True)
class PaymentQuote:
    """What a payment to one recipient would cost now, and what the account can spend."""

    # It is 0 if the recipient has an account.
    opening_fee: int
    # The balance, before the unfinished payments.
    proven_balance: int


@dataclass(frozen=True)
class Progress:
    """A summary of a wallet's state."""

    next_sequence: int
    # A lower bound of the balance, before the unfinished payments.
    proven_balance: int
    unfinished_count: int
    # Certificates that a quorum has not applied yet.
    undelivered_count: int
    needs_restore: bool
    # Why the last attempt achieved nothing. The wallet retries.
    obstacle: GatewayError | None
    # Transfers of another copy whose payments are unknown. `restore` fetches them from an indexer.
    missing_transfer_count: int


class Session:
    def __init__(
        self,
        client: Client,
        signer: Signer | AsyncSigner,
        store: Store,
        signer_loop: asyncio.AbstractEventLoop | None = None,
    ) -> None:
        self._engine, self._id = client._engine, client._engine.allocate_id()
        self._signer, self._signer_loop = signer, signer_loop
        self._signer_permits = threading.Semaphore(_MAX_SIGNER_CALLS)
        self._store: Any = store
        # Closing waits for opening, which uses the store.
        self._lock = asyncio.Lock()

    async def open(self, origin: KeyOrigin, device: int | None) -> None:
        key = {"signer": self._signer.public_key}
        if isinstance(self._signer, SigningKey):
            key = {"seed": self._signer.seed}
        options = {
            "key": key,
            "is_generated": origin == "generated",
            "device": device,
            "has_fencing": hasattr(self._store, "commit_fenced_batch"),
            "store_identity": getattr(self._store, "identity", None),
        }
        async with self._lock:
            owner = _store_owners.setdefault(id(self._store), self)
            if owner is not self and not options["has_fencing"]:
                raise WalletError("in_use", "another wallet owns this store object")
            self._engine.wallets[self._id] = self._handle_request
            await self._engine.execute_call("open_wallet", wallet=self._id, options=options)

    async def close(self) -> None:
        if self._engine.process_id != os.getpid():
            return
        async with self._lock:
            await self._engine.execute_call("close_wallet", wallet=self._id)
            if self._engine.wallets.pop(self._id, None):
                try:
                    await asyncio.wrap_future(get_runtime().store_pool.submit(self._store.close))
                finally:
                    _store_owners.pop(id(self._store), None)

    async def pay(self, payment: Payment, timeout_s: float | None) -> Receipt:
        future = ReceiptFuture()
        await self.execute_call("pay", timeout_s, [future], payment=_convert_payment(payment))
        return future.result()

    async def refund(self, refund: Refund, timeout_s: float | None) -> Receipt:
        if not isinstance(refund, Refund):
            raise FormatError(f"refund is of type {type(refund).__name__}, expected Refund")
        amount = None if refund.amount is None else check_amount(refund.amount)
        value = vars(refund) | {
            "certificate": tag_certificate(refund.certificate),
            "amount": amount,
        }
        future = ReceiptFuture()
        await self.execute_call("refund", timeout_s, [future], refund=value)
        return future.result()

    async def enqueue(self, payments: Sequence[Payment]) -> list[Future[Receipt]]:
        futures = [ReceiptFuture() for _ in payments]
        for future in futures:
            future.set_running_or_notify_cancel()
        values = list(map(_convert_payment, payments))
        await self.execute_call("enqueue", None, futures, payments=values)
        return list(futures)

    async def prepare_payment(self, recipient: str, timeout_s: float | None) -> PaymentQuote:
        value = await self.execute_call("prepare_payment", timeout_s, recipient=recipient)
        return PaymentQuote(**value)

    async def list_unfinished(self) -> list[UnfinishedPayment]:
        values = await self.execute_call("list_unfinished")
        return [UnfinishedPayment(**restore_expiry(value)) for value in values]

    async def list_failed(self) -> list[FailedPayment]:
        values = await self.execute_call("list_failed")
        return [
            FailedPayment(**restore_expiry(each | {"error": build_error(each["error"])}))
            for each in values
        ]

    async def send_keys(self, name: str, keys: Sequence[str]) -> None:
        if isinstance(keys, str):
            raise FormatError("keys is one str, expected a sequence of idempotency keys")
        await self.execute_call(name, keys=list(keys))

    async def read_progress(self, name: str, **arguments: Any) -> Progress:
        value = await self.execute_call(name, **arguments)
        obstacle = value["obstacle"] and GatewayError(**value["obstacle"])
        return Progress(**value | {"obstacle": obstacle})

    async def execute_call(
        self,
        name: str,
        timeout_s: float | None = None,
        receipts: Sequence[ReceiptFuture] = (),
        **arguments: object,
    ) -> Any:
        arguments["timeout_ms"] = None if timeout_s is None else timeout_s * 1000
        call = {name: arguments}
        return await self._engine.execute_call("call_wallet", receipts, wallet=self._id, call=call)

    async def _handle_request(self, request: Any) -> object:
        if request["type"] != "sign":
            return await asyncio.wrap_future(
                get_runtime().store_pool.submit(self._access_store, request)
            )
        sign_digest, digest = self._signer.sign_digest, request["digest"]
        if self._signer_loop and inspect.iscoroutinefunction(sign_digest):
            future = asyncio.run_coroutine_threadsafe(sign_digest(digest), self._signer_loop)
        else:
            future = start_thread(lambda: self._call_signer(digest))
        return {"signature": await asyncio.wrap_future(future)}

    def _call_signer(self, digest: bytes) -> Any:
        if not self._signer_permits.acquire(blocking=False):
            raise RuntimeError(f"{_MAX_SIGNER_CALLS} calls of sign_digest have not returned")
        try:
            return self._signer.sign_digest(digest)
        finally:
            self._signer_permits.release()

    def _access_store(self, request: Any) -> object:
        store = self._store
        if request["type"] == "read":
            return {"values": list(map(store.read_value, request["keys"]))}
        if request["type"] == "list_keys":
            return {"keys": list(store.list_keys()) if hasattr(store, "list_keys") else None}
        batch = dict(request["batch"])
        if request["fence"]:
            return {"committed": store.commit_fenced_batch(batch, *request["fence"])}
        store.commit_batch(batch)
        return {"committed": True}


def _convert_payment(payment: Payment) -> object:
    if not isinstance(payment, Payment):
        raise FormatError(f"payment is of type {type(payment).__name__}, expected Payment")
    amount = check_amount(payment.amount)
    credit = {"recipient": payment.recipient, "amount": amount, "memo": payment.memo}
    return payment.key, credit, convert_expiry(payment.expires_at)


def convert_expiry(expires_at: datetime | None) -> float | None:
    """Returns the milliseconds since the Unix epoch."""
    if expires_at is None:
        return None
    if not isinstance(expires_at, datetime) or expires_at.utcoffset() is None:
        raise FormatError(f"expires_at is {expires_at!r}, expected a datetime with a time zone")
    return expires_at.timestamp() * 1000


def restore_expiry(value: dict[str, Any]) -> dict[str, Any]:
    """Replaces `expires_at_ms` in the core's form of a payment."""
    if (time_ms := value.pop("expires_at_ms")) is not None:
        value["expires_at"] = datetime.fromtimestamp(min(time_ms / 1000, _MAX_UNIX_TIME_S), UTC)
    return value
