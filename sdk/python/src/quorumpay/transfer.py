"""Transfers, their ids and their sender signatures."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, Self

from .amount import format_amount, parse_amount
from .codec import MAX_U64, Reader, check_bytes, check_integer, encode_integer, encode_varint
from .crypto import Domain, SigningKey, build_tree, compute_hash
from .errors import FormatError
from .network import Network
from .zip215 import verify_signature

MAX_OUTPUTS = 4096
MAX_MEMO_BYTES = 64
_PAYMENT_KIND = b"\0"


@dataclass(frozen=True)
class Output:
    """One credit of `amount` base units to the public key `recipient`."""

    recipient: bytes
    amount: int
    memo: bytes = b""

    def __post_init__(self) -> None:
        check_bytes("recipient", self.recipient, 32)
        check_integer("amount", self.amount, 1, MAX_U64)
        if not isinstance(self.memo, bytes) or len(self.memo) > MAX_MEMO_BYTES:
            raise FormatError(f"memo is not a bytes object of at most {MAX_MEMO_BYTES} bytes")

    @classmethod
    def read(cls, reader: Reader) -> Self:
        recipient, amount = reader.read_bytes(32), reader.read_varint()
        return cls(recipient, amount, reader.read_bytes(reader.read_integer(1)))

    def encode(self) -> bytes:
        return self.recipient + encode_varint(self.amount) + bytes([len(self.memo)]) + self.memo

    def compute_leaf(self) -> bytes:
        amount = encode_integer(self.amount, 8)
        return compute_hash(Domain.OUTPUT, self.recipient, amount, self.memo)


@dataclass(frozen=True)
class TransferHeader:
    """A transfer without its outputs."""

    sender: bytes
    sequence: int
    output_count: int

    def __post_init__(self) -> None:
        check_bytes("sender", self.sender, 32)
        check_integer("sequence", self.sequence, 0, MAX_U64)
        check_integer("output count", self.output_count, 1, MAX_OUTPUTS)

    @classmethod
    def read(cls, reader: Reader) -> Self:
        if (kind := reader.read_bytes(1)) != _PAYMENT_KIND:
            raise FormatError(f"transfer kind {kind[0]} is unknown")
        return cls(reader.read_bytes(32), reader.read_varint(), reader.read_varint())

    def encode(self) -> bytes:
        numbers = encode_varint(self.sequence) + encode_varint(self.output_count)
        return _PAYMENT_KIND + self.sender + numbers

    def compute_id(self, network: Network, output_root: bytes) -> bytes:
        numbers = encode_integer(self.sequence, 8) + encode_integer(self.output_count, 2)
        parts = network.id, _PAYMENT_KIND, self.sender, numbers, output_root
        return compute_hash(Domain.TRANSFER, *parts)


@dataclass(frozen=True)
class Transfer:
    """An atomic debit of the public key `sender`, and its credits."""

    sender: bytes
    sequence: int
    outputs: tuple[Output, ...]

    def __post_init__(self) -> None:
        self.get_header()
        check_integer("sum of the outputs", self.compute_total(), 1, MAX_U64)

    @classmethod
    def read(cls, reader: Reader) -> Self:
        header = TransferHeader.read(reader)
        outputs = tuple(Output.read(reader) for _ in range(header.output_count))
        return cls(header.sender, header.sequence, outputs)

    @classmethod
    def from_json(cls, network: Network, value: Any) -> Self:
        outputs = tuple(
            Output(
                network.parse_address(output["recipient"]),
                parse_amount(output["amount"]),
                bytes.fromhex(output["memo_hex"]),
            )
            for output in value["outputs"]
        )
        return cls(network.parse_address(value["sender"]), int(value["sequence"]), outputs)

    def encode(self) -> bytes:
        return self.get_header().encode() + b"".join(output.encode() for output in self.outputs)

    def to_json(self, network: Network) -> dict[str, Any]:
        outputs = [
            {
                "recipient": network.format_address(output.recipient),
                "amount": format_amount(output.amount),
                "memo_hex": output.memo.hex(),
            }
            for output in self.outputs
        ]
        sender = network.format_address(self.sender)
        return {"sender": sender, "sequence": str(self.sequence), "outputs": outputs}

    def get_header(self) -> TransferHeader:
        return TransferHeader(self.sender, self.sequence, len(self.outputs))

    def get_slot(self) -> tuple[bytes, int]:
        return self.sender, self.sequence

    def compute_total(self) -> int:
        return sum(output.amount for output in self.outputs)

    def build_output_tree(self) -> list[Sequence[bytes]]:
        return build_tree(Domain.OUTPUT_NODE, [output.compute_leaf() for output in self.outputs])

    def compute_id(self, network: Network) -> bytes:
        return self.get_header().compute_id(network, self.build_output_tree()[-1][0])

    def sign(self, network: Network, key: SigningKey) -> "SignedTransfer":
        """Two signed transfers for one sequence can lock the account for good: prefer `Wallet`."""
        return SignedTransfer(self, key.sign_digest(self.compute_id(network)))


@dataclass(frozen=True)
class SignedTransfer:
    """A transfer and its sender's signature over the transfer id."""

    transfer: Transfer
    signature: bytes

    def __post_init__(self) -> None:
        check_bytes("signature", self.signature, 64)

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(Transfer.read(reader), reader.read_bytes(64))

    @classmethod
    def from_json(cls, network: Network, value: Any) -> Self:
        transfer = Transfer.from_json(network, value["transfer"])
        return cls(transfer, bytes.fromhex(value["signature"]))

    def encode(self) -> bytes:
        return self.transfer.encode() + self.signature

    def to_json(self, network: Network) -> dict[str, Any]:
        return {"transfer": self.transfer.to_json(network), "signature": self.signature.hex()}

    def has_valid_signature(self, network: Network) -> bool:
        transfer_id = self.transfer.compute_id(network)
        return verify_signature(self.transfer.sender, transfer_id, self.signature)
