"""What the clients of one run sent and received, and the faults that they ran under.

Times are seconds on the checker's monotonic clock. Nothing in a record has been verified.
"""

import dataclasses
import json
from dataclasses import dataclass, field
from enum import IntEnum, StrEnum
from pathlib import Path
from typing import NamedTuple

from .checkpoint import CheckpointCertificate, Rows
from .protocol import Account, Certificate, Network, Output, Proof, Receipt, Slot, Transfer, Vote

RECORD_VERSION = 1
# The faults after which a validator must recover, and an indexer may refuse a cursor.
DISK_LOSSES = ("wipe", "rollback", "restore", "corrupt", "delete_watermark")
# The new key needs no recovery on the directories of the old one, but recovers on empty ones.
KEY_CHANGES = ("rotate_key", "replace_holder")
# After these replies of the wallet service, a client repeats its request.
UNFINISHED_STATUSES = ("pending", "no_response", "unavailable", "overloaded")


class Intent(StrEnum):
    """Why a client signed a transfer, which determines the results that it may get."""

    FUNDED = "funded"
    """Honest, and covered by money that every validator had applied before the faults."""
    FORWARDED = "forwarded"
    """Honest, and spends a credit that has only just become final."""
    ABANDONED = "abandoned"
    """Honest, but the client collects the votes and gives the certificate to nobody."""
    EXPIRED = "expired"
    """Honest, but the client revokes it, and then cancels or confirms it."""
    FROZEN = "frozen"
    """Funded, but the issuer freezes its sender."""
    CONFLICT = "conflict"
    OVERDRAFT = "overdraft"
    FORGERY = "forgery"


class Signing(NamedTuple):
    intent: Intent
    time: float


class Submission(NamedTuple):
    """One `POST /v1/transfers`, or one transfer of a bulk request, which has no `status`."""

    transfer: Transfer
    start: float
    end: float
    status: int | None
    result: str
    """The result, with the `reason` after a slash; or `no_response`; or the problem's `code`."""
    certificate: Certificate | None
    certificate_server_count: int = 0
    """After `outcome_unknown`, the honest validators that served the slot's certificate."""


class Handover(NamedTuple):
    """One POST of a certificate, whole or of one output. `status` is None without a response."""

    certificate: Certificate
    status: int | None


class DirectVote(NamedTuple):
    """A validator's response to a batch that holds only `transfer`."""

    transfer: Transfer
    end: float
    vote: Vote


class Expiry(NamedTuple):
    """How the owner of the expired `transfer` has closed its slot."""

    transfer: Transfer
    is_cancelled: bool
    """Whether it has signed the cancellation, and not the confirmation."""
    certificate: Certificate | None


class Freeze(NamedTuple):
    """What `issuer freeze` has reported. No later order lifts it."""

    slot: Slot
    """The account's next."""
    pending_ids: frozenset[bytes] | None
    """The transfers of `slot` that may still settle, or None for any."""
    end: float


class PrefixLookup(NamedTuple):
    """A `PrefixedVote` that got a vote, which is also a `DirectVote`, or `unresolved prefix`."""

    transfer: Transfer
    validator: int
    is_resolved: bool


class ApplyResult(IntEnum):
    APPLIED = 0
    DEFERRED = 1
    DECLINED = 2
    INVALID = 3
    DUPLICATE = 4


class DirectPayment(NamedTuple):
    """A validator's response to `certificate`: to one of its outputs, or to its record."""

    certificate: Certificate
    validator: int
    result: ApplyResult


class SignedRead(NamedTuple):
    validator: int
    start: float
    end: float
    nonce: bytes
    accounts: dict[bytes, Account]
    """In the order of the request. Only a partial read has the markers of withheld accounts."""
    signature: bytes
    is_partial: bool = False

    def list_withheld_slots(self) -> list[Slot]:
        accounts = self.accounts.items()
        return [Slot(key, state.next_sequence) for key, state in accounts if state.is_withheld()]


class QuorumRead(NamedTuple):
    address: bytes
    min_sequence: int
    end: float
    account: Account


class WalletCall(NamedTuple):
    wallet: str
    sender: bytes
    key: str
    outputs: tuple[Output, ...]
    expected_outcome: str
    start: float
    end: float
    outcome: str
    """`final`, `killed`, or the error's documented code."""
    receipts: tuple[Receipt, ...]
    message: str


class Payment(NamedTuple):
    """An entry of an indexer's feed or history."""

    slot: Slot
    transfer_id: bytes
    output_index: int
    output: Output


class FeedPage(NamedTuple):
    """A page that continues the previous one, unless the cursor of that one was refused."""

    end: float
    is_cursor_refused: bool
    payments: tuple[Payment, ...]
    credit_count: int


class ServiceReply(NamedTuple):
    """The wallet service's reply about one payment, to a submission, a read or a cancellation."""

    sender: bytes
    key: str
    start: float
    end: float
    status: str
    """The payment's status, or the code of its failure or of the request's error."""
    output: Output | None
    """None after an error of the request."""
    position: tuple[int, bytes, int] | None
    """The sequence, transfer id and output index of a final payment."""


class ServiceBalance(NamedTuple):
    sender: bytes
    start: float
    end: float
    balance: int
    next_sequence: int


class StreamEvent(NamedTuple):
    """An event that follows the previous one of `reader`, or an `error` in its place."""

    reader: str
    indexer: str
    start: float
    """When its connection was opened."""
    end: float
    payments: tuple[Payment, ...]
    error: str | None


class WebhookRequest(NamedTuple):
    message_id: str
    payment: Payment
    receipt: Receipt
    is_signed: bool
    is_accepted: bool


class StatementDate(NamedTuple):
    """The date of a transfer in an indexer's history, and the proof that this indexer holds."""

    indexer: str
    slot: Slot
    date_ms: int
    proof: Proof


class AccessAttempt(NamedTuple):
    """An answered request for private data, on a connection with a random key or none."""

    interface: str
    request: str
    is_authorized: bool
    is_served: bool


class Retention(NamedTuple):
    """Whether a validator stopped serving the certificate of an account's last transfer."""

    validator: int
    slot: Slot
    is_exported: bool
    """False if the validator's exporter has been stopped since before the transfer."""
    is_pruned: bool


class BitFlip(NamedTuple):
    path: str
    outcome: str
    """`repaired`, `deleted` or `damaged`."""


class Fault(NamedTuple):
    kind: str
    process: str
    start: float


class Round(NamedTuple):
    """An interval during which all of `faults` were in effect."""

    faults: tuple[Fault, ...]
    start: float
    end: float
    has_quorum: bool
    is_recovered: bool
    """Whether every validator voted again afterwards."""


class Socket(NamedTuple):
    """A TCP socket of an honest validator's process."""

    process: str
    local_port: int
    is_listening: bool


@dataclass
class Record:
    network: Network
    treasury: bytes
    merchant: bytes
    byzantine_validators: frozenset[int]
    """The f validators that may lie. All others are honest, though they crash and lose disks."""
    has_pruning: bool = False
    has_partitions: bool = False
    unix_offset_s: float = 0
    """The Unix time minus the monotonic time."""
    signings: dict[Transfer, Signing] = field(default_factory=dict)
    submissions: list[Submission] = field(default_factory=list)
    handovers: list[Handover] = field(default_factory=list)
    direct_votes: list[DirectVote] = field(default_factory=list)
    expiries: list[Expiry] = field(default_factory=list)
    freezes: list[Freeze] = field(default_factory=list)
    prefix_lookups: list[PrefixLookup] = field(default_factory=list)
    direct_payments: list[DirectPayment] = field(default_factory=list)
    direct_reads: list[SignedRead] = field(default_factory=list)
    """Reads of every account of the run in one request."""
    gateway_reads: list[SignedRead] = field(default_factory=list)
    quorum_reads: list[QuorumRead] = field(default_factory=list)
    wallet_calls: list[WalletCall] = field(default_factory=list)
    complete_first_restore_count: int = 0
    """Outdated wallet copies whose first restore left no transfer missing."""
    feed_pages: list[FeedPage] = field(default_factory=list)
    service_replies: list[ServiceReply] = field(default_factory=list)
    service_balances: list[ServiceBalance] = field(default_factory=list)
    upgrade_sequences: dict[bytes, int] = field(default_factory=dict)
    """By SDK wallet with a store of release 0.5.0, the sequence from which it may fence once."""
    cancelling_senders: frozenset[bytes] = frozenset()
    """The service's accounts that cancel payments, and so may close any of their slots."""
    stream_addresses: dict[str, frozenset[bytes]] = field(default_factory=dict)
    stream_events: list[StreamEvent] = field(default_factory=list)
    webhook_recipient: bytes = b""
    webhook_requests: list[WebhookRequest] = field(default_factory=list)
    access_attempts: list[AccessAttempt] = field(default_factory=list)
    rounds: list[Round] = field(default_factory=list)
    validator_sockets: list[Socket] = field(default_factory=list)
    unexpected_exits: list[str] = field(default_factory=list)
    standby_writes: list[str] = field(default_factory=list)
    """The paths that validators created, changed or deleted while a directory was misspelled."""
    checkpoints: list[CheckpointCertificate] = field(default_factory=list)
    retentions: list[Retention] = field(default_factory=list)
    record_replays: list[DirectPayment] = field(default_factory=list)
    bit_flips: list[BitFlip] = field(default_factory=list)
    state_sync_count: int = 0
    """Returns of a validator that then applied a transfer that all others had pruned."""
    challenged_lock_count: int = 0
    """Votes of those validators on the conflict of a lock from before their absence."""
    # The rest is collected after the faults and the traffic have ended.
    final_reads: list[SignedRead] = field(default_factory=list)
    audit_verdict: str = "missing"
    indexed_certificates: dict[Slot, Certificate | None] = field(default_factory=dict)
    final_feed: list[Payment] = field(default_factory=list)
    histories: dict[bytes, list[tuple[str, Payment]]] = field(default_factory=dict)
    statement_dates: list[StatementDate] = field(default_factory=list)
    exported_checkpoints: list[tuple[CheckpointCertificate, Rows]] = field(default_factory=list)
    export_errors: list[str] = field(default_factory=list)
    final_checkpoint: Rows = field(default_factory=dict)
    archive_sizes: list[int] = field(default_factory=list)
    indexed_counts: dict[bytes, tuple[int, int]] = field(default_factory=dict)
    """Each account's next sequence and credit count at an indexer that starts after the run."""

    def save(self, path: Path) -> None:
        """Writes a version line, and then one JSON line for each event."""
        with path.open("w") as file:
            print(json.dumps({"version": RECORD_VERSION}), file=file)
            for name, value in vars(self).items():
                events = list(value.items()) if isinstance(value, dict) else value
                for event in events if isinstance(events, list) else [events]:
                    print(json.dumps({name: convert_to_json(event)}), file=file)


def convert_to_json(value: object) -> object:
    if isinstance(value, bytes):
        return value.hex()
    if isinstance(value, Network):
        return convert_to_json(dataclasses.asdict(value))
    if hasattr(value, "_asdict"):
        return convert_to_json(value._asdict())
    if isinstance(value, dict):
        return {convert_to_json(key): convert_to_json(item) for key, item in value.items()}
    if isinstance(value, tuple | list | frozenset):
        return [convert_to_json(item) for item in value]
    return value
