"""A wallet's durable state and the rules that change it, without network I/O.

Changes are staged until `WalletState.commit`. The store holds JSON under these keys:

    header             the `Header`
    pending            the signed transfer for the next sequence
    received           the received certificates that await acknowledgment
    queue/<number>     the idempotency key of an unfinished payment, numbered by arrival
    payment/<key>      a payment's output and status
    certificate/<n>    the transfer id and the certificate file of sequence n
    foreign/<hash>     present for each output that another copy of the wallet has paid
"""

import json
from collections import deque
from collections.abc import Mapping, Sequence
from dataclasses import asdict, dataclass, replace
from functools import lru_cache
from itertools import chain, islice
from typing import Any, Literal

from .amount import format_amount
from .certificate import AnyCertificate, Certificate, decode_certificate_file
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
    # The start and end of each range of sequences that another copy used for unknown transfers.
    missing_ranges: Sequence[Sequence[int]] = ()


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
        # Payments that follow the queue, and are stored only by the commit that signs them.
        self.provisional: dict[str, Output] = {}
        # Keys that may repeat a payment of another copy.
        self.confirmed_keys: set[str] = set()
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

    def enqueue_payments(
        self, payments: Sequence[Payment], *, is_provisional: bool
    ) -> list[Result | None]:
        """Queues all payments whose keys are unused, or none. Returns the results that exist."""
        unstored: dict[str, Output] = {}
        results = []
        for payment in payments:
            key, output = _parse_payment(self._network, payment)
            if entry := self._read_value(f"payment/{key}"):
                earlier = entry["output"]
            else:
                self._check_new_payment(payment, output)
                earlier = unstored.setdefault(key, self.provisional.get(key, output)).encode().hex()
            if earlier != output.encode().hex():
                raise WalletError("key_conflict", f"{key!r} has another recipient, amount or memo")
            results.append(self._read_result(key, entry) if entry else None)
        new_count = sum(key not in self.provisional for key in unstored)
        if self.count_unfinished() + new_count > _MAX_QUEUED_PAYMENTS:
            raise WalletError("queue_full", f"the limit is {_MAX_QUEUED_PAYMENTS} payments")
        self.provisional |= unstored
        if not is_provisional:
            self._store_provisional(list(unstored))
        return results

    def drop_provisional(self, key: str, error: WalletError) -> None:
        """Ends the payment with `error` and frees its key, unless it is stored."""
        if self.provisional.pop(key, None):
            self._results.append((key, error))

    def count_unfinished(self) -> int:
        return len(self.queue) + len(self.provisional)

    def sign_funded_payments(self) -> None:
        """Signs the longest prefix of the queue that the proven balance covers, unless it is empty.

        This is the only use of the key.
        """
        assert self.pending is None
        balance, outputs = self.header.proven_balance, []
        for _, output in islice(chain(self.queue, self.provisional.items()), MAX_OUTPUTS):
            if (balance := balance - output.amount) < 0:
                break
            outputs.append(output)
        if outputs:
            provisional_count = max(len(outputs) - len(self.queue), 0)
            self._store_provisional(list(islice(self.provisional, provisional_count)))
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
        if not self.queue:
            self._stage_foreign_outputs(transfer)
        for index in range(min(len(transfer.outputs), len(self.queue))):
            status = {"status": "final", "sequence": transfer.sequence, "output_index": index}
            self._finish_payment(status, Receipt(transfer_id, index, certificate))

    def record_balance(
        self, balance: int, queue_end: int, provisional: Mapping[str, Output]
    ) -> None:
        """Takes a proven balance, and refuses the leading payments that exceed it.

        `queue_end` and `provisional` are from before the proof. A payment that arrived during it
        may rely on a later credit.
        """
        assert self.pending is None
        balance = self.header.proven_balance = max(balance, self.header.proven_balance)
        while self.header.queue_start < queue_end and self.queue[0][1].amount > balance:
            self._finish_payment(None, _build_insufficient_funds(self.queue[0][1], balance))
        for key, output in list(self.provisional.items()):
            if self.queue or output.amount <= balance or provisional.get(key) is not output:
                break
            self.drop_provisional(key, _build_insufficient_funds(output, balance))

    def skip_to_sequence(self, sequence: int) -> None:
        """Takes the proof that another copy has used the sequences before `sequence`."""
        self._mark_outdated()
        self._set_pending(None)
        header = self.header
        header.missing_ranges = [*header.missing_ranges, (header.next_sequence, sequence)]
        header.next_sequence, header.is_last_undelivered = sequence, False

    def record_missing_transfer(self, transfer: Transfer) -> None:
        """Takes the verified transfer of the first missing sequence."""
        self._stage_foreign_outputs(transfer)
        first = transfer.sequence + 1
        self.header.missing_ranges = [
            (max(start, first), end) for start, end in self.header.missing_ranges if end > first
        ]

    def count_missing_transfers(self) -> int:
        return sum(end - start for start, end in self.header.missing_ranges)

    def adopt_locked_transfers(self, transfers: Sequence[SignedTransfer]) -> None:
        """If another copy has signed for the next sequence, makes a locked transfer pending."""
        own_transfer = self.pending.transfer if self.pending else None
        if any(signed.transfer != own_transfer for signed in transfers):
            self._mark_outdated()
            self._set_pending(transfers[0])

    def receive_certificate(self, certificate: AnyCertificate) -> None:
        """Keeps the verified certificate of a payment to this account until it is applied."""
        outputs = certificate.get_outputs().values()
        if all(output.recipient != self._key.public_key for output in outputs):
            raise WalletError("not_recipient", f"no output is for {self.header.address}")
        by_slot = {other.get_slot(): other for other in self.received}
        # Validators can apply a whole certificate even if they have no lock.
        if not isinstance(by_slot.get(certificate.get_slot()), Certificate):
            by_slot[certificate.get_slot()] = certificate
        if len(by_slot) > _MAX_RECEIVED_CERTIFICATES:
            raise WalletError("queue_full", f"{len(self.received)} certificates are undelivered")
        self._set_received(list(by_slot.values()))

    def count_undelivered(self) -> int:
        return len(self.received) + self.header.is_last_undelivered

    def read_undelivered(self) -> list[AnyCertificate]:
        if not self.header.is_last_undelivered:
            return self.received
        return [*self.received, self._read_certificate(self.header.next_sequence - 1)[1]]

    def record_delivery(self, slot: tuple[bytes, int]) -> None:
        if slot == (self._key.public_key, self.header.next_sequence - 1):
            self.header.is_last_undelivered = False
        self._set_received([other for other in self.received if other.get_slot() != slot])

    def _check_new_payment(self, payment: Payment, output: Output) -> None:
        key = payment.key
        if not is_valid_public_key(output.recipient):
            detail = f"nobody or anybody can spend from {payment.recipient}, in payment {key!r}"
            raise WalletError("invalid_recipient", detail)
        if self.header.needs_restore:
            raise WalletError("needs_restore", "the wallet is an outdated copy or an imported key")
        if key in self.confirmed_keys:
            return
        if self._read_value(_build_foreign_key(output)):
            raise WalletError(
                "possible_repeat",
                f"another copy of this wallet has paid the recipient, amount and memo of {key!r}; "
                "to pay them again, call `confirm_repeats`",
            )
        if missing_count := self.count_missing_transfers():
            raise WalletError(
                "possible_repeat",
                f"{missing_count} transfers of another copy are unknown, and may include {key!r}; "
                "call `restore` with an indexer, `confirm_repeats` or `accept_missing_history`",
            )

    def _store_provisional(self, keys: Sequence[str]) -> None:
        for key in keys:
            output = self.provisional.pop(key)
            self._stage_value(f"queue/{self.header.queue_end}", key)
            self._stage_payment(key, output, {"status": "unfinished"})
            self.queue.append((key, output))
            self.header.queue_end += 1

    def _stage_foreign_outputs(self, transfer: Transfer) -> None:
        for output in transfer.outputs:
            self._stage_value(_build_foreign_key(output), True)

    def _mark_outdated(self) -> None:
        """Another copy has signed. It may have spent the balance and made the queued payments."""
        self.header.needs_restore, self.header.proven_balance = True, 0
        self.confirmed_keys.clear()
        self._store_provisional(list(self.provisional))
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
        certificate = _decode_certificate(file)
        assert isinstance(certificate, Certificate)
        return bytes.fromhex(transfer_id), certificate

    def _set_pending(self, signed: SignedTransfer | None) -> None:
        self.pending = signed
        self._stage_value("pending", signed.encode().hex() if signed else None)

    def _set_received(self, certificates: list[AnyCertificate]) -> None:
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


def _decode_certificate(file_hex: str) -> AnyCertificate:
    return decode_certificate_file(bytes.fromhex(file_hex))


def _build_foreign_key(output: Output) -> str:
    return "foreign/" + output.compute_leaf(salt=b"").hex()


def _build_insufficient_funds(output: Output, balance: int) -> WalletError:
    needed, available = format_amount(output.amount), format_amount(balance)
    detail = f"{needed} is needed and the balance is {available}; nothing was signed"
    return WalletError("insufficient_funds", detail)


def _build_indeterminate(key: str) -> WalletError:
    return WalletError(
        "indeterminate",
        f"another copy of this wallet has signed a transfer, and may have made payment {key!r}; "
        "restore the wallet, and check the account's history before paying under a new key",
    )
