"""A wallet that pays exactly once, for asyncio."""

import asyncio
from collections.abc import Coroutine, Sequence
from typing import Any, Self, TypeVar

from ._runtime import start_coroutine
from ._session import (
    FailedPayment,
    KeyOrigin,
    Payment,
    PaymentQuote,
    Progress,
    Refund,
    Session,
    UnfinishedPayment,
)
from .certificate import AnyCertificate, Receipt, tag_certificate
from .client import Client
from .crypto import AsyncSigner, Signer
from .store import Store

T = TypeVar("T")


class AsyncWallet:
    """The methods of `Wallet` as coroutines. Cancelling one ends its wait, but not its payment."""

    def __init__(self, address: str, session: Session) -> None:
        """Use `AsyncWallet.open`."""
        self.address, self._session = address, session

    @classmethod
    async def open(
        cls,
        client: Client,
        key: Signer | AsyncSigner,
        store: Store,
        *,
        origin: KeyOrigin = "imported",
        device: int | None = None,
    ) -> Self:
        session = Session(client, key, store, asyncio.get_running_loop())
        wallet = cls(client.network.format_address(key.public_key), session)
        try:
            await asyncio.shield(_start_call(session.open(origin, device)))
        except BaseException:
            await wallet.close()
            raise
        return wallet

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def pay(self, payment: Payment, timeout_s: float | None = None) -> Receipt:
        return await _start_call(self._session.pay(payment, timeout_s))

    async def refund(self, refund: Refund, timeout_s: float | None = None) -> Receipt:
        return await _start_call(self._session.refund(refund, timeout_s))

    async def enqueue(self, payments: Sequence[Payment]) -> list[asyncio.Future[Receipt]]:
        futures = await _start_call(self._session.enqueue(list(payments)))
        return list(map(asyncio.wrap_future, futures))

    async def prepare_payment(self, recipient: str, timeout_s: float | None = None) -> PaymentQuote:
        return await _start_call(self._session.prepare_payment(recipient, timeout_s))

    async def list_unfinished(self) -> list[UnfinishedPayment]:
        return await _start_call(self._session.list_unfinished())

    async def cancel_payments(self, keys: Sequence[str]) -> None:
        await _start_call(self._session.send_keys("cancel_payments", keys))

    async def list_failed(self) -> list[FailedPayment]:
        return await _start_call(self._session.list_failed())

    async def forget_failed(self, keys: Sequence[str]) -> None:
        await _start_call(self._session.send_keys("forget_failed", keys))

    async def synchronize(self, timeout_s: float | None = None) -> Progress:
        return await _start_call(self._session.read_progress("synchronize", timeout_s=timeout_s))

    async def restore(
        self, *, accept_quorum: bool = False, timeout_s: float | None = None
    ) -> Progress:
        options = {"accept_quorum": accept_quorum, "timeout_s": timeout_s}
        return await _start_call(self._session.read_progress("restore", **options))

    async def confirm_repeats(self, keys: Sequence[str]) -> None:
        await _start_call(self._session.send_keys("confirm_repeats", keys))

    async def accept_missing_history(self) -> None:
        await _start_call(self._session.execute_call("accept_missing_history"))

    async def receive_certificate(
        self, certificate: AnyCertificate, timeout_s: float | None = None
    ) -> None:
        tagged = tag_certificate(certificate)
        call = self._session.execute_call("receive_certificate", timeout_s, certificate=tagged)
        await _start_call(call)

    async def deliver_certificates(self, timeout_s: float | None = None) -> None:
        await _start_call(self._session.execute_call("deliver_certificates", timeout_s))

    async def get_progress(self) -> Progress:
        return await _start_call(self._session.read_progress("get_progress"))

    async def close(self) -> None:
        await asyncio.shield(_start_call(self._session.close()))


def _start_call(coroutine: Coroutine[Any, Any, T]) -> asyncio.Future[T]:
    return asyncio.wrap_future(start_coroutine(coroutine))
