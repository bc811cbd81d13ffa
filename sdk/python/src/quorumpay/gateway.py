"""The routes of one gateway. Each returns only what validators or the sender have signed."""

import base64
import secrets
from collections.abc import Callable, Sequence
from dataclasses import astuple, dataclass
from statistics import median_high
from typing import Any

from .access import compute_expiry, sign_query
from .amount import parse_amount
from .certificate import AnyCertificate, Certificate
from .codec import MAX_U64, check_bytes, check_integer, encode_list, encode_varint
from .crypto import Domain, SigningKey, compute_hash
from .errors import GatewayError, VerificationError
from .network import MAX_VALIDATORS, Network
from .transfer import SignedTransfer
from .transport import Transport

# A fresh nonce in each query keeps a gateway from replaying old statements.
_NONCE_BYTES = 16
# In the order of their encodings.
_SLOT_STATES = "applied", "sequence_gap", "unlocked", "locked"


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


@dataclass(frozen=True)
class Gateway:
    network: Network
    transport: Transport

    def submit_transfer(self, signed: SignedTransfer) -> Certificate:
        """Returns the certificate of the transfer's slot, which may be another transfer's."""
        return self.transport.send_request(
            "transfers",
            lambda body: verify_slot_certificate(self.network, signed.transfer.get_slot(), body),
            body=signed.to_json(self.network),
        )

    def deliver_certificate(self, certificate: AnyCertificate) -> None:
        """Returns once a quorum has applied the slot. The gateway's own 204 proves nothing."""
        sender, sequence = certificate.get_slot()
        accounts = self.read_signed_accounts(sender, sequence + 1)
        if sum(account.next_sequence > sequence for account in accounts) >= self.network.quorum:
            return
        if isinstance(certificate, Certificate):
            path, body = "certificates", certificate.to_json(self.network)
        else:
            file = base64.b64encode(certificate.encode_file()).decode()
            path, body = "certificates/payment", {"certificate_file": file}
        self.transport.send_request(path, lambda _: None, body=body)
        self.read_account(sender, sequence + 1)

    def read_account(self, public_key: bytes, min_sequence: int) -> Account:
        accounts = self.read_signed_accounts(public_key, min_sequence)
        rows = [astuple(account) for account in accounts if account.next_sequence >= min_sequence]
        if len(rows) < self.network.quorum:
            detail = f"only {len(rows)} validators have reached sequence {min_sequence}"
            raise GatewayError("sequence_not_reached", detail)
        return Account(*map(median_high, zip(*rows, strict=True)))

    def read_signed_accounts(self, public_key: bytes, sequence: int) -> list[Account]:
        address, nonce = self.network.format_address(public_key), secrets.token_bytes(_NONCE_BYTES)

        def parse(body: Any) -> list[Account]:
            accounts = verify_signed_accounts(self.network, address, nonce, body["replies"])
            self._check_quorum(len(accounts))
            return accounts

        path = f"accounts/{address}/signed?sequence={sequence}&nonce={nonce.hex()}"
        return self.transport.send_request(path, parse)

    def query_slot(self, key: SigningKey, sequence: int) -> SlotReport:
        network, slot = self.network, (key.public_key, sequence)
        address, nonce = network.format_address(key.public_key), secrets.token_bytes(_NONCE_BYTES)

        def parse(body: Any) -> SlotReport:
            check_integer("transfer count", len(body["transfers"]), 0, 2)
            transfers = tuple(SignedTransfer.from_json(network, item) for item in body["transfers"])
            for signed in transfers:
                if signed.transfer.get_slot() != slot or not signed.has_valid_signature(network):
                    raise VerificationError("a locked transfer is forged or for another slot")
            states = verify_slot_states(network, slot, nonce, body["states"])
            self._check_quorum(len(states))
            applied_count, gap_count, unlocked_count, _ = map(states.count, _SLOT_STATES)
            return SlotReport(len(states), applied_count, gap_count, unlocked_count, transfers)

        def authorize(unix_time: float) -> str:
            return sign_query(network, key, sequence=sequence, expires_at=compute_expiry(unix_time))

        path = f"accounts/{address}/slots/{sequence}?nonce={nonce.hex()}"
        return self.transport.send_request(path, parse, authorize=authorize)

    def _check_quorum(self, statement_count: int) -> None:
        if statement_count < self.network.quorum:
            raise VerificationError(f"only {statement_count} replies have a valid signature")


def verify_slot_certificate(network: Network, slot: tuple[bytes, int], body: Any) -> Certificate:
    """Returns the member `certificate` of a response if it is valid and for `slot`."""
    certificate = Certificate.from_json(network, body["certificate"])
    if certificate.get_slot() != slot:
        raise VerificationError("the certificate is for another slot")
    certificate.verify(network)
    return certificate


def verify_signed_accounts(
    network: Network, address: str, nonce: bytes, replies: Sequence[Any]
) -> list[Account]:
    """Returns the account in each validly signed reply, counting each validator once."""

    def encode_body(reply: Any) -> bytes:
        fields = astuple(_parse_account(reply["account"]))
        return encode_list([b"".join(map(encode_varint, fields))])

    addresses = encode_list([network.parse_address(address)])
    context = compute_hash(Domain.READ_REQUEST, nonce, addresses)
    valid = _filter_statements(network, Domain.READ_REPLY, context, replies, encode_body)
    return [_parse_account(reply["account"]) for reply in valid]


def verify_slot_states(
    network: Network, slot: tuple[bytes, int], nonce: bytes, replies: Sequence[Any]
) -> list[str]:
    """Returns the state in each validly signed reply, counting each validator once."""

    def encode_body(reply: Any) -> bytes:
        return bytes([_SLOT_STATES.index(reply["state"])])

    context = nonce + slot[0] + encode_varint(slot[1])
    valid = _filter_statements(network, Domain.SLOT_STATE, context, replies, encode_body)
    return [reply["state"] for reply in valid]


def _filter_statements(
    network: Network,
    domain: Domain,
    context: bytes,
    replies: Sequence[Any],
    encode_body: Callable[[Any], bytes],
) -> list[Any]:
    check_integer("reply count", len(replies), 0, MAX_VALIDATORS)
    valid = {}
    for reply in replies:
        signer = reply["validator"]
        signature = check_bytes("signature", bytes.fromhex(reply["signature"]), 64)
        if network.verify_statement(domain, context, signer, encode_body(reply), signature):
            valid[signer] = reply
    return list(valid.values())


def _parse_account(value: Any) -> Account:
    return Account(
        parse_amount(value["balance"]),
        check_integer("next_sequence", int(value["next_sequence"]), 0, MAX_U64),
        check_integer("credit_count", int(value["credit_count"]), 0, MAX_U64),
    )
