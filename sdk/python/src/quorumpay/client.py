"""Requests to gateways, with failover. Whatever can be verified in a reply is verified."""

import json
import secrets
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import Any, Generic, Self, TypeVar

import httpx

from .access import sign_query
from .amount import parse_amount
from .certificate import Certificate
from .codec import MAX_U64, check_bytes, check_integer, encode_list, encode_varint
from .crypto import Domain, SigningKey, compute_hash
from .errors import FormatError, GatewayError, QuorumPayError, VerificationError, report_malformed
from .network import MAX_VALIDATORS, Network
from .transfer import SignedTransfer

# A gateway answers within 2 s.
_DEFAULT_TIMEOUT_S = 5.0
# A slot report with two of the largest transfers takes 2.3 MB.
_MAX_RESPONSE_BYTES = 4 << 20
# The pause after a `Retry-After` header. It is fixed, so that a gateway cannot stall the client.
_RETRY_AFTER_S = 1.0

T = TypeVar("T")


class SupersededError(QuorumPayError):
    """Another transfer is final for the sequence, and `certificate` proves that."""

    def __init__(self, certificate: Certificate) -> None:
        super().__init__(f"another transfer is final for sequence {certificate.transfer.sequence}")
        self.certificate = certificate


@dataclass(frozen=True)
class Account:
    """An account's balance in base units, its next sequence, and its number of credits."""

    balance: int
    next_sequence: int
    credit_count: int


@dataclass(frozen=True)
class SlotReport:
    """One sequence of an account at the validators. The counts are the gateway's word."""

    reply_count: int
    applied_count: int
    gap_count: int
    # The locked transfers, whose signatures are verified.
    transfers: tuple[SignedTransfer, ...]


@dataclass(frozen=True)
class _Request(Generic[T]):
    path: str
    parse: Callable[[Any], T]
    # Makes the request a POST.
    body: object = None
    headers: dict[str, str] | None = None


class Client:
    """Each call tries the gateways in turn, and raises `GatewayError` if none has a result."""

    def __init__(
        self,
        network: Network,
        gateway_urls: Sequence[str] | None = None,
        *,
        timeout_s: float = _DEFAULT_TIMEOUT_S,
    ) -> None:
        """`gateway_urls` defaults to those of the network file. `timeout_s` is for one request."""
        self.network = network
        urls = network.gateway_urls if gateway_urls is None else gateway_urls
        if not urls:
            raise FormatError("no gateway: pass `gateway_urls`, or add `http_url` to the network")
        self.gateway_urls = [url.rstrip("/") for url in urls]
        self._first_index = 0 if gateway_urls else secrets.randbelow(len(urls))
        self._timeout_s = timeout_s
        self._http = httpx.Client(timeout=timeout_s, headers={"accept-encoding": "identity"})

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._http.close()

    def switch_gateway(self) -> None:
        """Makes further calls start with the next gateway."""
        self._first_index = (self._first_index + 1) % len(self.gateway_urls)

    def submit_transfer(self, signed: SignedTransfer) -> Certificate:
        """Returns the transfer's verified certificate. Submitting it again is always safe."""

        def parse(body: Any) -> Certificate:
            certificate = Certificate.from_json(self.network, body["certificate"])
            if certificate.transfer.get_slot() != signed.transfer.get_slot():
                raise VerificationError("the certificate is for another slot")
            certificate.verify(self.network)
            return certificate

        request = _Request("transfers", parse, signed.to_json(self.network))
        certificate = self._send_with_failover(request)
        if certificate.transfer != signed.transfer:
            raise SupersededError(certificate)
        return certificate

    def submit_certificate(self, certificate: Certificate) -> None:
        """Returns when a gateway reports that a quorum of validators has stored the certificate."""
        body = certificate.to_json(self.network)
        self._send_with_failover(_Request("certificates", lambda _: None, body))

    def read_account(self, address: str, min_sequence: int = 0) -> Account:
        """Returns a quorum read. It is the gateway's word: for display, never for signing."""
        path = f"{self._build_account_path(address)}?min_sequence={min_sequence}"
        return self._send_with_failover(_Request(path, _parse_account))

    def read_signed_accounts(self, address: str, sequence: int) -> list[Account]:
        """Returns the fresh, verified statements of more than f distinct validators."""
        nonce = secrets.token_bytes(16)

        def parse(body: Any) -> list[Account]:
            accounts = verify_signed_accounts(self.network, address, nonce, body["replies"])
            if len(accounts) <= self.network.max_faulty:
                raise VerificationError(f"only {len(accounts)} replies have a valid signature")
            return accounts

        path = f"{self._build_account_path(address)}/signed?sequence={sequence}&nonce={nonce.hex()}"
        return self._send_with_failover(_Request(path, parse))

    def query_slot(self, key: SigningKey, sequence: int) -> SlotReport:
        """Asks every validator about one sequence of the account of `key`, through one gateway."""
        return self._send_with_failover(self._build_slot_query(key, sequence))

    def query_slot_at_all_gateways(self, key: SigningKey, sequence: int) -> list[SlotReport]:
        """Returns the report of each gateway that has one, so that none alone can hide a lock."""
        request, reports = self._build_slot_query(key, sequence), []
        for url in self.gateway_urls:
            with suppress(GatewayError):
                reports.append(self._send_request(url, request))
        return reports

    def _build_account_path(self, address: str) -> str:
        self.network.parse_address(address)
        return f"accounts/{address}"

    def _build_slot_query(self, key: SigningKey, sequence: int) -> _Request[SlotReport]:
        network, slot = self.network, (key.public_key, sequence)

        def parse(body: Any) -> SlotReport:
            check_integer("transfer count", len(body["transfers"]), 0, 2)
            transfers = tuple(SignedTransfer.from_json(network, item) for item in body["transfers"])
            for signed in transfers:
                if signed.transfer.get_slot() != slot or not signed.has_valid_signature(network):
                    raise VerificationError("a locked transfer is forged or for another slot")
            reply_count, applied_count, gap_count = (
                check_integer(name, body[name], 0, len(network.validator_keys))
                for name in ("reply_count", "applied_count", "gap_count")
            )
            return SlotReport(reply_count, applied_count, gap_count, transfers)

        path = f"accounts/{network.format_address(key.public_key)}/slots/{sequence}"
        headers = {"authorization": sign_query(network, key, sequence=sequence)}
        return _Request(path, parse, headers=headers)

    def _send_with_failover(self, request: _Request[T]) -> T:
        errors = []
        first_index, count = self._first_index, len(self.gateway_urls)
        for index in range(first_index, first_index + count):
            try:
                result = self._send_request(self.gateway_urls[index % count], request)
            except GatewayError as error:
                errors.append(error)
            else:
                self._first_index = index % count
                return result
        # A gateway's own answer says more than a failed connection.
        raise min(errors, key=lambda error: error.code == "unreachable")

    def _send_request(self, url: str, request: _Request[T]) -> T:
        try:
            response, content = self._exchange_bytes(url, request)
            with report_malformed("response"):
                value: Any = json.loads(content) if content else None
                if response.is_success or value["code"] == "superseded":
                    return request.parse(value)
                retry_after_s = _RETRY_AFTER_S if "retry-after" in response.headers else 0
                raise GatewayError(str(value["code"]), repr(value["detail"]), retry_after_s)
        except httpx.HTTPError as error:
            raise GatewayError("unreachable", f"{url}: {error!r}") from error
        except (FormatError, VerificationError) as error:
            raise GatewayError("invalid_reply", f"{url}: {error}") from error

    def _exchange_bytes(self, url: str, request: _Request[T]) -> tuple[httpx.Response, bytearray]:
        deadline, content = time.monotonic() + self._timeout_s, bytearray()
        method, url = "GET" if request.body is None else "POST", f"{url}/v1/{request.path}"
        with self._http.stream(method, url, json=request.body, headers=request.headers) as response:
            for chunk in response.iter_raw():
                content += chunk
                check_integer("response length", len(content), 0, _MAX_RESPONSE_BYTES)
                if time.monotonic() > deadline:
                    raise httpx.ReadTimeout(f"the response took over {self._timeout_s} s")
        return response, content


def verify_signed_accounts(
    network: Network, address: str, nonce: bytes, replies: Sequence[Any]
) -> list[Account]:
    """Returns the account in each validly signed reply, counting each validator once."""
    check_integer("reply count", len(replies), 0, MAX_VALIDATORS)
    context = compute_hash(
        Domain.READ_REQUEST, nonce, encode_list([network.parse_address(address)])
    )
    accounts = {}
    for reply in replies:
        account, signer = _parse_account(reply["account"]), reply["validator"]
        fields = account.balance, account.next_sequence, account.credit_count
        body = encode_list([b"".join(map(encode_varint, fields))])
        signature = check_bytes("signature", bytes.fromhex(reply["signature"]), 64)
        if network.verify_statement(Domain.READ_REPLY, context, signer, body, signature):
            accounts[signer] = account
    return list(accounts.values())


def _parse_account(value: Any) -> Account:
    return Account(
        parse_amount(value["balance"]),
        check_integer("next_sequence", int(value["next_sequence"]), 0, MAX_U64),
        check_integer("credit_count", int(value["credit_count"]), 0, MAX_U64),
    )
