"""Requests to gateways and indexers, with failover. No result rests on a server's word."""

import asyncio
import os
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any, Self

from ._core import call_native
from ._engine import Engine
from ._runtime import run_cleanup, start_coroutine, start_thread
from .certificate import AnyCertificate, Certificate, tag_certificate
from .crypto import Signer, check_signer
from .errors import QuorumPayError
from .network import Network
from .transfer import SignedTransfer

# A gateway answers within 2 s.
_DEFAULT_TIMEOUT_S = 5.0


@dataclass(frozen=True)
class Account:
    """An account's balance in base units, its next sequence, and its number of credits."""

    balance: int
    next_sequence: int
    credit_count: int


@dataclass(frozen=True)
class SlotReport:
    """One sequence of an account, as counts of the validators' fresh, verified statements."""

    reply_count: int
    applied_count: int
    gap_count: int
    unlocked_count: int
    # The locked transfers, whose signatures are verified.
    transfers: tuple[SignedTransfer, ...]


class SupersededError(QuorumPayError):
    """Another transfer is final for the sequence, and `certificate` proves that."""

    def __init__(self, certificate: Certificate) -> None:
        super().__init__(f"another transfer is final for sequence {certificate.transfer.sequence}")
        self.certificate = certificate


class Client:
    """Each call tries the gateways in turn, and raises `GatewayError` if none has a result."""

    def __init__(
        self,
        network: Network,
        gateway_urls: Sequence[str] | None = None,
        *,
        timeout_s: float = _DEFAULT_TIMEOUT_S,
    ) -> None:
        """`gateway_urls` defaults to those of the network file.

        `timeout_s` is for one request, and grows by the time that its bytes take at 64 kbit/s.
        """
        self.network = network
        self.gateway_urls = list(network.gateway_urls if gateway_urls is None else gateway_urls)
        self._timeout_s = timeout_s
        self._engines = {os.getpid(): Engine(network, self.gateway_urls, timeout_s)}

    @property
    def _engine(self) -> Engine:
        """A forked child neither uses nor finalizes its parent's connections and wallets."""
        if (process_id := os.getpid()) not in self._engines:
            engine = Engine(self.network, self.gateway_urls, self._timeout_s)
            self._engines.setdefault(process_id, engine)
        return self._engines[process_id]

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await asyncio.wrap_future(start_coroutine(self._engine.connections.close_connections()))

    def close(self) -> None:
        run_cleanup(self._engine.connections.close_connections())

    def rank_gateways(self, public_key: bytes) -> list[str]:
        """Returns the URLs in the order that the account of `public_key` prefers."""
        return call_native(self._engine.native.rank_gateways, public_key)

    def submit_transfer(self, signed: SignedTransfer) -> Certificate:
        """Returns the transfer's verified certificate. Submitting it again is always safe."""
        certificate = Certificate._from_value(self._execute_call("submit_transfer", signed=signed))
        expected_id = signed.transfer.compute_id(self.network)
        if certificate.transfer.compute_id(self.network) != expected_id:
            raise SupersededError(certificate)
        return certificate

    def submit_certificate(self, certificate: AnyCertificate) -> None:
        """Returns when a quorum of validators has signed that the transfer is applied."""
        self._execute_call("submit_certificate", certificate=tag_certificate(certificate))

    def read_account(self, address: str, min_sequence: int = 0) -> Account:
        """Returns a fresh state that validators have signed: for display, never for signing."""
        key = self.network.parse_address(address)
        return Account(**self._execute_call("read_account", address=key, sequence=min_sequence))

    def read_signed_accounts(self, address: str, sequence: int) -> list[Account]:
        """Returns the fresh, verified statements of at least a quorum of validators."""
        key = self.network.parse_address(address)
        values = self._execute_call("read_signed_accounts", address=key, sequence=sequence)
        return [Account(**value) for value in values]

    def query_slot(self, key: Signer, sequence: int) -> SlotReport:
        """Asks every validator about one sequence of the account of `key`."""
        value = self._execute_signed_call("query_slot", key, sequence=sequence)
        transfers = tuple(map(SignedTransfer._from_value, value["transfers"]))
        return SlotReport(**value | {"transfers": transfers})

    def fetch_certificate(self, key: Signer, sequence: int) -> Certificate:
        """Returns the verified certificate of one of the account's transfers, from an indexer."""
        value = self._execute_signed_call("fetch_certificate", key, sequence=sequence)
        return Certificate._from_value(value)

    def _execute_signed_call(self, name: str, key: Signer, **arguments: object) -> Any:
        with self._register_signer(key) as signer:
            return self._execute_call(name, signer=signer, **arguments)

    @contextmanager
    def _register_signer(self, key: Signer) -> Iterator[object]:
        engine, sign_digest = self._engine, check_signer(key).sign_digest

        async def handle_request(request: Any) -> object:
            signature = start_thread(lambda: sign_digest(request["digest"]))
            return {"signature": await asyncio.wrap_future(signature)}

        signer_id = engine.allocate_id()
        engine.wallets[signer_id] = handle_request
        try:
            yield {"id": signer_id, "public_key": key.public_key}
        finally:
            del engine.wallets[signer_id]

    def _execute_call(self, name: str, **arguments: object) -> Any:
        call = self._engine.execute_call("call_client", call={name: arguments})
        return start_coroutine(call).result()
