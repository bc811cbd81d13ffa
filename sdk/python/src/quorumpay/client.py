"""Requests to gateways and indexers, with failover. No result rests on a server's word."""

import time
from collections import deque
from collections.abc import Callable, Sequence
from typing import Self, TypeVar

import httpx

from .access import compute_expiry, sign_query
from .certificate import AnyCertificate, Certificate
from .crypto import SigningKey
from .errors import FormatError, GatewayError, QuorumPayError
from .gateway import Account, Gateway, SlotReport, verify_slot_certificate
from .network import Network
from .ranking import compute_gateway_score
from .transfer import SignedTransfer
from .transport import Transport

_PROTOCOL_VERSION = "3"
# A gateway answers within 2 s.
_DEFAULT_TIMEOUT_S = 5.0
# A slot report with two of the largest transfers takes 2.3 MB.
_MAX_RESPONSE_BYTES = 4 << 20
# The statements of 256 validators take 80 KB. A longer response earns a longer timeout, so a
# gateway may exceed its request by more only after the others have failed.
_USUAL_RESPONSE_BYTES = 96 << 10
# A gateway that has failed goes last for this time, so that few calls wait for its timeout.
_DEMOTION_S = 6 * _DEFAULT_TIMEOUT_S

T = TypeVar("T")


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
        urls = network.gateway_urls if gateway_urls is None else gateway_urls
        if not urls:
            raise FormatError("no gateway: pass `gateway_urls`, or add `http_url` to the network")
        self._identities = {
            url.rstrip("/"): network.gateway_identities.get(url, url.encode()) for url in urls
        }
        self.gateway_urls = list(self._identities)
        self._demotion_end_times: dict[str, float] = {}
        self._timeout_s = timeout_s
        self._http = httpx.Client(headers={"accept-encoding": "identity"})

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._http.close()

    def rank_gateways(self, public_key: bytes) -> list[str]:
        """Returns the URLs in the order that the account of `public_key` prefers."""
        return sorted(
            self.gateway_urls,
            key=lambda url: -compute_gateway_score(self._identities[url], public_key),
        )

    def submit_transfer(self, signed: SignedTransfer) -> Certificate:
        """Returns the transfer's verified certificate. Submitting it again is always safe."""
        sender = signed.transfer.sender
        certificate = self.try_gateways(sender, lambda gateway: gateway.submit_transfer(signed))
        if certificate.transfer != signed.transfer:
            raise SupersededError(certificate)
        return certificate

    def submit_certificate(self, certificate: AnyCertificate) -> None:
        """Returns when a quorum of validators has signed that the transfer is applied."""
        certificate.verify(self.network)
        sender, _ = certificate.get_slot()
        self.try_gateways(sender, lambda gateway: gateway.deliver_certificate(certificate))

    def read_account(self, address: str, min_sequence: int = 0) -> Account:
        """Returns the medians of a quorum's fresh statements: for display, never for signing."""
        key = self.network.parse_address(address)
        return self.try_gateways(key, lambda gateway: gateway.read_account(key, min_sequence))

    def read_signed_accounts(self, address: str, sequence: int) -> list[Account]:
        """Returns the fresh, verified statements of at least a quorum of validators."""
        key = self.network.parse_address(address)
        return self.try_gateways(key, lambda gateway: gateway.read_signed_accounts(key, sequence))

    def query_slot(self, key: SigningKey, sequence: int) -> SlotReport:
        """Asks every validator about one sequence of the account of `key`."""
        return self.try_gateways(key.public_key, lambda gateway: gateway.query_slot(key, sequence))

    def fetch_certificate(self, key: SigningKey, sequence: int) -> Certificate:
        """Returns the verified certificate of one of the account's transfers, from an indexer."""
        network, slot = self.network, (key.public_key, sequence)
        last_error = GatewayError("unreachable", "the network file lists no indexer")
        for url in network.indexer_urls:
            transport = Transport(self._http, url.rstrip("/"), self._timeout_s, _MAX_RESPONSE_BYTES)
            try:
                return transport.send_request(
                    f"accounts/{network.format_address(key.public_key)}/transfers/{sequence}",
                    lambda body: verify_slot_certificate(network, slot, body),
                    authorize=lambda now: sign_query(network, key, expires_at=compute_expiry(now)),
                )
            except GatewayError as error:
                last_error = error
        raise last_error

    def try_gateways(self, public_key: bytes, operation: Callable[[Gateway], T]) -> T:
        """Runs an account's `operation` on one gateway at a time, until it has a result."""
        now, errors, urls = time.monotonic(), [], self.rank_gateways(public_key)
        urls.sort(key=lambda url: self._demotion_end_times.get(url, now) > now)
        attempts = deque((url, _USUAL_RESPONSE_BYTES) for url in urls)
        while attempts:
            url, limit = attempts.popleft()
            transport = Transport(self._http, url, self._timeout_s, limit, _PROTOCOL_VERSION)
            try:
                result = operation(Gateway(self.network, transport))
            except GatewayError as error:
                self._demotion_end_times[url] = time.monotonic() + _DEMOTION_S
                if error.code == "reply_too_large" and limit < _MAX_RESPONSE_BYTES:
                    attempts.append((url, _MAX_RESPONSE_BYTES))
                else:
                    errors.append(error)
            else:
                self._demotion_end_times.pop(url, None)
                return result
        # A gateway's own answer says more than a failed connection.
        raise min(errors, key=lambda error: error.code == "unreachable")
