"""A wallet's durable state and the rules that change it, without network I/O.

Changes are staged until `WalletState.commit`. The store holds JSON under these keys:

    header             the `Header`
    pending            the signed transfer for the next sequence
    received           the received certificates that await acknowledgment
    queue/<number>     the idempotency key of an unfinished payment, numbered by arrival
    payment/<key>      a payment's output and status
    certificate/<n>    the transfer id and the certificate file of sequence n
"""

import json
from collections import deque
from collections.abc import Sequence
from dataclasses import asdict, dataclass, replace
from functools import lru_cache
from itertools import islice
from typing import Any, Literal

from .amount import format_amount
from .certificate import Certificate, decode_certificate_file
from .checksums import VerifiedStore
from .codec import check_integer, decode
from .crypto import SigningKey
from .errors import FormatError, WalletError, report_malformed
from .network import Network
from .store import Store
from .transfer import MAX_OUTPUTS, Output, SignedTransfer, Transfer
from .zip215 import is_valid_public_key

# Version 1 had the same entries without checksums.
_FORMAT_VERSION = 2
# Enough for a prefix and a hash in hexadecimal.
_MAX_KEY_BYTES = 128
# Ten times a large payroll. The queue is in memory.
_MAX_QUEUED_PAYMENTS = 1_000_000
# Received certificates share one stored value, which this keeps to 56 MB at most.
_MAX_RECEIVED_CERTIFICATES = 64

KeyOrigin = Literal["generated", "imported"]


@dataclass(frozen=True, kw_only=True)
class Payment:
    """A request to pay `amount` base units to the address `recipient`.

    `key` is the caller's name for it, such as an order number. A wallet pays each key at most once.
    """

    key: str
    recipient: str
    amount: int
    memo: bytes = b""


@dataclass(frozen=True)
class Receipt:
    """The proof that a payment is final. The certificate discloses all outputs of its transfer."""

    transfer_id: bytes
    output_index: int
    certificate: Certificate


Result = Receipt | WalletError


@dataclass
class Header:
    network_id: str
    address: str
    # While it is set, the queue is empty and the wallet signs nothing.
    needs_restore: bool
    version: int = _FORMAT_VERSION
    next_sequence: int = 0
    # A lower bound of the balance at `next_sequence`.
    proven_balance: int = 0
    # Earlier certificates need no delivery: a transfer's voters had applied its predecessor.
    is_last_undelivered: bool = False
    queue_start: int = 0
    queue_end: int = 0


class WalletState:
    def __init__(self, network: Network, key: SigningKey, store: Store, origin: KeyOrigin) -> None:
        self._network, self._key, self._store = network, key, VerifiedStore(store)
        self._staged: dict[str, str | None] = {}
        self._results: list[tuple[str, Result]] = []
        # Thousands of payments can share one certificate.
        self._read_certificate = lru_cache(maxsize=1)(self._load_certificate)
        address = network.format_address(key.public_key)
        self.header = Header(network.id.hex(), address, needs_restore=origin != "generated")
        self._committed_header: Header | None = None
        if stored := self._read_value("header"):
            stored["version"] = max(stored["version"], _FORMAT_VERSION)
            for name in ("version", "network_id", "address"):
                if stored[name] != (expected := getattr(self.header, name)):
                    raise WalletError("wrong_store", f"{name} is {stored[name]}, not {expected}")
            self.header = Header(**stored)
        pending = self._read_value("pending")
        # If it exists, its outputs are the first of the queue, or the queue is empty.
        self.pending = decode(bytes.fromhex(pending), SignedTransfer.read) if pending else None
        self.received = [_decode_certificate(text) for text in self._read_value("received") or []]
        self.queue: deque[tuple[str, Output]] = deque()
        for number in range(self.header.queue_start, self.header.queue_end):
            payment_key = self._read_value(f"queue/{number}")
            encoding = bytes.fromhex(self._read_value(f"payment/{payment_key}")["output"])
            self.queue.append((payment_key, decode(encoding, Output.read)))

    def commit(self) -> list[tuple[str, Result]]:
        """Makes every change durable, and then returns the payments that have finished."""
        if self.header != self._committed_header:
            self._stage_value("header", asdict(self.header))
        if self._staged:
            self._store.commit_batch(self._staged)
        results, self._results, self._staged = self._results, [], {}
        self._committed_header = replace(self.header)
        return results

    def enqueue_payments(self, payments: Sequence[Payment]) -> list[Result | None]:
        """Queues all payments whose keys are unused, or none. Returns the results that exist."""
        new_outputs: dict[str, Output] = {}
        results = []
        for payment in payments:
            key, output = _parse_payment(self._network, payment)
            entry = self._read_value(f"payment/{key}")
            earlier = (
                entry["output"] if entry else new_outputs.setdefault(key, output).encode().hex()
            )
            if earlier != output.encode().hex():
                raise WalletError("key_conflict", f"{key!r} has another recipient, amount or memo")
            if not entry and not is_valid_public_key(output.recipient):
                detail = f"nobody or anybody can spend from {payment.recipient}, in payment {key!r}"
                raise WalletError("invalid_recipient", detail)
            results.append(self._read_result(key, entry) if entry else None)
        if new_outputs and self.header.needs_restore:
            raise WalletError("needs_restore", "the wallet is an outdated copy or an imported key")
        if len(self.queue) + len(new_outputs) > _MAX_QUEUED_PAYMENTS:
            raise WalletError("queue_full", f"the limit is {_MAX_QUEUED_PAYMENTS} payments")
        for key, output in new_outputs.items():
            self._stage_value(f"queue/{self.header.queue_end}", key)
            self._stage_payment(key, output, {"status": "unfinished"})
            self.queue.append((key, output))
            self.header.queue_end += 1
        return results

    def sign_funded_payments(self) -> None:
        """Signs the longest prefix of the queue that the proven balance covers, unless it is empty.

        This is the only use of the key.
        """
        assert self.pending is None
        balance, outputs = self.header.proven_balance, []
        for _, output in islice(self.queue, MAX_OUTPUTS):
            if (balance := balance - output.amount) < 0:
                break
            outputs.append(output)
        if outputs:
            transfer = Transfer.build_randomized(
                self._key.public_key, self.header.next_sequence, outputs
            )
            self._set_pending(transfer.sign(self._network, self._key))

    def record_certificate(self, certificate: Certificate) -> None:
        """Takes the verified certificate of the next sequence."""
        transfer, header = certificate.transfer, self.header
        if self.pending is None or self.pending.transfer != transfer:
            self._mark_outdated()
        transfer_id = transfer.compute_id(self._network)
        stored = [transfer_id.hex(), certificate.encode_file().hex()]
        self._stage_value(f"certificate/{transfer.sequence}", stored)
        self._set_pending(None)
        header.next_sequence, header.is_last_undelivered = transfer.sequence + 1, True
        header.proven_balance = max(header.proven_balance - transfer.compute_total(), 0)
        # The queue is empty if the transfer is another copy's.
        for index in range(min(len(transfer.outputs), len(self.queue))):
            status = {"status": "final", "sequence": transfer.sequence, "output_index": index}
            self._finish_payment(status, Receipt(transfer_id, index, certificate))

    def record_balance(self, balance: int, queue_end: int) -> None:
        """Takes a proven balance, and refuses the leading payments that exceed it.

        Payments from number `queue_end` arrived during the proof and may rely on a later credit.
        """
        assert self.pending is None
        balance = self.header.proven_balance = max(balance, self.header.proven_balance)
        while self.header.queue_start < queue_end and self.queue[0][1].amount > balance:
            needed, available = format_amount(self.queue[0][1].amount), format_amount(balance)
            detail = f"{needed} is needed and the balance is {available}; nothing was signed"
            self._finish_payment(None, WalletError("insufficient_funds", detail))

    def skip_to_sequence(self, sequence: int) -> None:
        """Takes the proof that another copy has used the sequences before `sequence`."""
        self._mark_outdated()
        self._set_pending(None)
        self.header.next_sequence, self.header.is_last_undelivered = sequence, False

    def adopt_locked_transfers(self, transfers: Sequence[SignedTransfer]) -> None:
        """If another copy has signed for the next sequence, makes a locked transfer pending."""
        own_transfer = self.pending.transfer if self.pending else None
        if any(signed.transfer != own_transfer for signed in transfers):
            self._mark_outdated()
            self._set_pending(transfers[0])

    def receive_certificate(self, certificate: Certificate) -> None:
        """Keeps the verified certificate of a payment to this account until it is acknowledged."""
        if all(output.recipient != self._key.public_key for output in certificate.transfer.outputs):
            raise WalletError("not_recipient", f"no output is for {self.header.address}")
        if all(other.transfer != certificate.transfer for other in self.received):
            if len(self.received) == _MAX_RECEIVED_CERTIFICATES:
                raise WalletError(
                    "queue_full", f"{len(self.received)} certificates are undelivered"
                )
            self._set_received([*self.received, certificate])

    def count_undelivered(self) -> int:
        return len(self.received) + self.header.is_last_undelivered

    def read_undelivered(self) -> list[Certificate]:
        if not self.header.is_last_undelivered:
            return self.received
        return [*self.received, self._read_certificate(self.header.next_sequence - 1)[1]]

    def record_acknowledgment(self, certificate: Certificate) -> None:
        if certificate.transfer.get_slot() == (self._key.public_key, self.header.next_sequence - 1):
            self.header.is_last_undelivered = False
        self._set_received([other for other in self.received if other is not certificate])

    def _mark_outdated(self) -> None:
        """Another copy has signed. It may have spent the balance and made the queued payments."""
        self.header.needs_restore, self.header.proven_balance = True, 0
        while self.queue:
            self._finish_payment(
                {"status": "indeterminate"}, _build_indeterminate(self.queue[0][0])
            )

    def _finish_payment(self, status: dict[str, Any] | None, result: Result) -> None:
        """Removes the first payment from the queue. Without a `status`, its key becomes unused."""
        key, output = self.queue.popleft()
        self._stage_value(f"queue/{self.header.queue_start}", None)
        self._stage_payment(key, output, status)
        self.header.queue_start += 1
        self._results.append((key, result))

    def _read_result(self, key: str, entry: dict[str, Any]) -> Result | None:
        if entry["status"] == "final":
            transfer_id, certificate = self._read_certificate(entry["sequence"])
            return Receipt(transfer_id, entry["output_index"], certificate)
        return _build_indeterminate(key) if entry["status"] == "indeterminate" else None

    def _load_certificate(self, sequence: int) -> tuple[bytes, Certificate]:
        transfer_id, file = self._read_value(f"certificate/{sequence}")
        return bytes.fromhex(transfer_id), _decode_certificate(file)

    def _set_pending(self, signed: SignedTransfer | None) -> None:
        self.pending = signed
        self._stage_value("pending", signed.encode().hex() if signed else None)

    def _set_received(self, certificates: list[Certificate]) -> None:
        self.received = certificates
        self._stage_value("received", [item.encode_file().hex() for item in certificates])

    def _stage_payment(self, key: str, output: Output, status: dict[str, Any] | None) -> None:
        self._stage_value(f"payment/{key}", status and {"output": output.encode().hex(), **status})

    def _stage_value(self, key: str, value: object) -> None:
        self._staged[key] = None if value is None else json.dumps(value)

    def _read_value(self, key: str) -> Any:
        text = self._staged[key] if key in self._staged else self._store.read_value(key)
        return None if text is None else json.loads(text)


def _parse_payment(network: Network, payment: Payment) -> tuple[str, Output]:
    if not isinstance(payment, Payment):
        raise FormatError(f"payment is of type {type(payment).__name__}, expected Payment")
    if not isinstance(payment.key, str):
        raise FormatError(f"idempotency key is of type {type(payment.key).__name__}, expected str")
    with report_malformed("idempotency key"):
        key_length = len(payment.key.encode())
    check_integer("idempotency key length", key_length, 1, _MAX_KEY_BYTES)
    recipient = network.parse_address(payment.recipient)
    return payment.key, Output(recipient, payment.amount, payment.memo)


def _decode_certificate(file_hex: str) -> Certificate:
    certificate = decode_certificate_file(bytes.fromhex(file_hex))
    assert isinstance(certificate, Certificate)
    return certificate


def _build_indeterminate(key: str) -> WalletError:
    return WalletError(
        "indeterminate",
        f"another copy of this wallet has signed a transfer, and may have made payment {key!r}; "
        "restore the wallet, and check the account's history before paying under a new key",
    )
