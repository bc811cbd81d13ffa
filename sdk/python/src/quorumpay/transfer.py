"""Transfers, their ids and their sender signatures."""

import json
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, Self

from ._core import evaluate_function
from .crypto import Signer, check_signer
from .network import Network


@dataclass(frozen=True)
class Output:
    """One credit of `amount` base units to the public key `recipient`."""

    recipient: bytes
    amount: int
    memo: bytes = b""


@dataclass(frozen=True)
class Transfer:
    """An atomic debit of the public key `sender`, and its credits.

    Kind 1 has a `nonce` for one output, or a `seed` for the salts of several. Kind 0 has neither.
    """

    sender: bytes
    sequence: int
    outputs: tuple[Output, ...]
    nonce: bytes | None = None
    seed: bytes | None = None

    @classmethod
    def build_randomized(cls, sender: bytes, sequence: int, outputs: Sequence[Output]) -> Self:
        """Returns kind 1: its id is unique, and one payment's certificate reveals no other."""
        transfer = cls(sender, sequence, tuple(outputs))
        return cls._from_value(evaluate_function("randomize_transfer", transfer=transfer))

    @classmethod
    def from_json(cls, network: Network, value: Any) -> Self:
        text = json.dumps(value)
        return cls._from_value(network._evaluate_function("parse_transfer_json", json=text))

    @classmethod
    def _from_value(cls, value: Any) -> Self:
        return cls(**value | {"outputs": tuple(Output(**output) for output in value["outputs"])})

    def to_json(self, network: Network) -> dict[str, Any]:
        return json.loads(network._evaluate_function("format_transfer_json", transfer=self))

    def get_slot(self) -> tuple[bytes, int]:
        return self.sender, self.sequence

    def compute_total(self) -> int:
        return sum(output.amount for output in self.outputs)

    def compute_id(self, network: Network) -> bytes:
        return network._evaluate_function("compute_transfer_id", transfer=self)

    def sign(self, network: Network, key: Signer) -> "SignedTransfer":
        """Two signed transfers for one sequence can lock the account for good: prefer `Wallet`."""
        return SignedTransfer(self, check_signer(key).sign_digest(self.compute_id(network)))


@dataclass(frozen=True)
class SignedTransfer:
    """A transfer and its sender's signature over the transfer id."""

    transfer: Transfer
    signature: bytes

    @classmethod
    def decode(cls, encoding: bytes) -> Self:
        return cls._from_value(evaluate_function("decode_signed_transfer", encoding=encoding))

    @classmethod
    def from_json(cls, network: Network, value: Any) -> Self:
        transfer = Transfer.from_json(network, value["transfer"])
        return cls(transfer, bytes.fromhex(value["signature"]))

    @classmethod
    def _from_value(cls, value: Any) -> Self:
        return cls(Transfer._from_value(value["transfer"]), value["signature"])

    def encode(self) -> bytes:
        return evaluate_function("encode_signed_transfer", signed=self)

    def to_json(self, network: Network) -> dict[str, Any]:
        return {"transfer": self.transfer.to_json(network), "signature": self.signature.hex()}

    def has_valid_signature(self, network: Network) -> bool:
        public_key, digest = self.transfer.sender, self.transfer.compute_id(network)
        return evaluate_function(
            "verify_signature", public_key=public_key, digest=digest, signature=self.signature
        )
