"""Transfers, their ids and their sender signatures."""

import secrets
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
_NONCE_BYTES = 4
# Also the length of each salt.
_SEED_BYTES = 16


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

    def compute_leaf(self, salt: bytes) -> bytes:
        """`salt` is empty if the transfer has no seed."""
        domain = Domain.SALTED_OUTPUT if salt else Domain.OUTPUT
        return compute_hash(domain, salt, self.recipient, encode_integer(self.amount, 8), self.memo)


@dataclass(frozen=True)
class TransferHeader:
    """A transfer without its outputs and its seed."""

    sender: bytes
    sequence: int
    output_count: int
    kind: int
    nonce: bytes

    def __post_init__(self) -> None:
        check_bytes("sender", self.sender, 32)
        check_integer("sequence", self.sequence, 0, MAX_U64)
        check_integer("output count", self.output_count, 1, MAX_OUTPUTS)
        check_integer("transfer kind", self.kind, 0, 1)
        check_bytes("nonce", self.nonce, _get_nonce_length(self.kind, self.output_count))

    @classmethod
    def read(cls, reader: Reader) -> Self:
        kind, sender = reader.read_integer(1), reader.read_bytes(32)
        sequence, output_count = reader.read_varint(), reader.read_varint()
        nonce = reader.read_bytes(_get_nonce_length(kind, output_count))
        return cls(sender, sequence, output_count, kind, nonce)

    def encode(self) -> bytes:
        numbers = encode_varint(self.sequence) + encode_varint(self.output_count)
        return bytes([self.kind]) + self.sender + numbers + self.nonce

    def get_seed_length(self) -> int:
        return _SEED_BYTES if self.kind == 1 and self.output_count > 1 else 0

    def compute_id(self, network: Network, output_root: bytes) -> bytes:
        numbers = encode_integer(self.sequence, 8) + encode_integer(self.output_count, 2)
        parts = network.id, bytes([self.kind]), self.sender, numbers, output_root, self.nonce
        return compute_hash(Domain.TRANSFER, *parts)


def _get_nonce_length(kind: int, output_count: int) -> int:
    return _NONCE_BYTES if kind == 1 and output_count == 1 else 0


@dataclass(frozen=True)
class Transfer:
    """An atomic debit of the public key `sender`, and its credits.

    Kind 1 has a `nonce` for one output, or a `seed` for the salts of several. Kind 0 has neither.
    """

    sender: bytes
    sequence: int
    outputs: tuple[Output, ...]
    nonce: bytes = b""
    seed: bytes = b""

    def __post_init__(self) -> None:
        check_bytes("seed", self.seed, self.get_header().get_seed_length())
        check_integer("sum of the outputs", self.compute_total(), 1, MAX_U64)

    @classmethod
    def build_randomized(cls, sender: bytes, sequence: int, outputs: Sequence[Output]) -> Self:
        """Returns kind 1: its id is unique, and one payment's certificate reveals no other."""
        if len(outputs) == 1:
            return cls(sender, sequence, tuple(outputs), nonce=secrets.token_bytes(_NONCE_BYTES))
        return cls(sender, sequence, tuple(outputs), seed=secrets.token_bytes(_SEED_BYTES))

    @classmethod
    def read(cls, reader: Reader) -> Self:
        header = TransferHeader.read(reader)
        seed = reader.read_bytes(header.get_seed_length())
        outputs = tuple(Output.read(reader) for _ in range(header.output_count))
        return cls(header.sender, header.sequence, outputs, header.nonce, seed)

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
        sender = network.parse_address(value["sender"])
        nonce, seed = (bytes.fromhex(value.get(name, "")) for name in ("nonce", "seed"))
        return cls(sender, int(value["sequence"]), outputs, nonce, seed)

    def encode(self) -> bytes:
        return self.get_header().encode() + self.seed + b"".join(map(Output.encode, self.outputs))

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
        members = {"sender": sender, "sequence": str(self.sequence), "outputs": outputs}
        randomness = {"nonce": self.nonce, "seed": self.seed}
        return members | {name: value.hex() for name, value in randomness.items() if value}

    def get_header(self) -> TransferHeader:
        kind = 1 if self.nonce or self.seed else 0
        return TransferHeader(self.sender, self.sequence, len(self.outputs), kind, self.nonce)

    def get_slot(self) -> tuple[bytes, int]:
        return self.sender, self.sequence

    def compute_total(self) -> int:
        return sum(output.amount for output in self.outputs)

    def compute_salt(self, output_index: int) -> bytes:
        digest = compute_hash(Domain.OUTPUT_SALT, self.seed, encode_integer(output_index, 2))
        return digest[: len(self.seed)]

    def build_output_tree(self) -> list[Sequence[bytes]]:
        salts = map(self.compute_salt, range(len(self.outputs)))
        return build_tree(Domain.OUTPUT_NODE, list(map(Output.compute_leaf, self.outputs, salts)))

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
