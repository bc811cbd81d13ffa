"""Certificates of one transfer or one payment, which verify offline."""

import json
from dataclasses import dataclass
from typing import Any, Self

from ._core import check_amount, evaluate_function
from .network import Network
from .transfer import Output, Transfer


@dataclass(frozen=True)
class FinalityProof:
    """A transfer id's Merkle path in a batch, and the encoding of that batch's votes."""

    leaf_count: int
    index: int
    path: tuple[bytes, ...]
    votes: bytes

    @classmethod
    def _from_value(cls, value: Any) -> Self:
        return cls(**value | {"path": tuple(value["path"])})


@dataclass(frozen=True)
class TransferHeader:
    """A transfer without its outputs and its seed."""

    sender: bytes
    sequence: int
    output_count: int
    kind: int
    nonce: bytes | None


class _CertificateFile:
    def encode_file(self) -> bytes:
        """Returns the bytes that `quorumpay certificate verify` reads."""
        return evaluate_function("encode_certificate_file", certificate=tag_certificate(self))

    def verify(self, network: Network) -> bytes:
        """Returns the transfer id, or raises `VerificationError`."""
        tagged = tag_certificate(self)
        return bytes.fromhex(network._evaluate_function("verify_certificate", certificate=tagged))


@dataclass(frozen=True)
class PaymentCertificate(_CertificateFile):
    """One output of a final transfer, without the other outputs."""

    header: TransferHeader
    output_index: int
    # Present if the transfer has a seed.
    salt: bytes | None
    output: Output
    output_path: tuple[bytes, ...]
    proof: FinalityProof

    @classmethod
    def _from_value(cls, value: Any, proof: FinalityProof) -> Self:
        header, output = TransferHeader(**value["header"]), Output(**value["output"])
        path = tuple(value["output_path"])
        return cls(header, value["output_index"], value["salt"], output, path, proof)

    def get_slot(self) -> tuple[bytes, int]:
        return self.header.sender, self.header.sequence

    def get_outputs(self) -> dict[int, Output]:
        return {self.output_index: self.output}


@dataclass(frozen=True)
class Certificate(_CertificateFile):
    """One final transfer. Any validator applies it."""

    transfer: Transfer
    proof: FinalityProof

    @classmethod
    def from_json(cls, network: Network, value: Any) -> Self:
        """Converts the JSON form of the HTTP API, without verifying it."""
        text = json.dumps(value)
        return cls._from_value(network._evaluate_function("parse_certificate_json", json=text))

    @classmethod
    def _from_value(cls, value: Any) -> Self:
        transfer = Transfer._from_value(value["transfer"])
        return cls(transfer, FinalityProof._from_value(value["proof"]))

    def to_json(self, network: Network) -> dict[str, Any]:
        return json.loads(network._evaluate_function("format_certificate_json", certificate=self))

    def get_slot(self) -> tuple[bytes, int]:
        return self.transfer.get_slot()

    def get_outputs(self) -> dict[int, Output]:
        return dict(enumerate(self.transfer.outputs))

    def extract_payments(self) -> list[PaymentCertificate]:
        """Returns a certificate for each output that discloses that output alone."""
        values = evaluate_function("extract_payments", certificate=self)
        return [PaymentCertificate._from_value(value, self.proof) for value in values]


AnyCertificate = Certificate | PaymentCertificate


@dataclass(frozen=True)
class Receipt:
    """The proof that a payment is final. The certificate discloses all outputs of its transfer."""

    transfer_id: bytes
    output_index: int
    certificate: Certificate
    # In base units, for all accounts that the transfer opened.
    opening_fee: int = 0


@dataclass(frozen=True)
class VerifiedPayment:
    """A final payment. Record `(transfer_id, output_index)` to credit it only once."""

    transfer_id: bytes
    output_index: int
    sender: str


def tag_certificate(certificate: _CertificateFile) -> object:
    """Returns the core's form of either kind of certificate."""
    if isinstance(certificate, PaymentCertificate):
        return {"payment": (certificate, certificate.proof)}
    return {"transfer": certificate}


def decode_certificate_file(contents: bytes) -> AnyCertificate:
    """Decodes a certificate file, without verifying it."""
    value = evaluate_function("decode_certificate_file", contents=contents)
    if "transfer" in value:
        return Certificate._from_value(value["transfer"])
    payment, proof = value["payment"]
    return PaymentCertificate._from_value(payment, FinalityProof._from_value(proof))


def verify_payment(
    network: Network,
    certificate: AnyCertificate,
    *,
    recipient: str,
    amount: int,
    memo: bytes = b"",
    output_index: int | None = None,
) -> VerifiedPayment:
    """Returns the output with exactly these values if its transfer is final on `network`.

    Raises `VerificationError` otherwise, or if several outputs match and `output_index` does not
    select one. It needs no connection.
    """
    value = network._evaluate_function(
        "verify_payment",
        certificate=tag_certificate(certificate),
        expected={"recipient": recipient, "amount": check_amount(amount), "memo": memo},
        output_index=output_index,
    )
    return VerifiedPayment(**value | {"transfer_id": bytes.fromhex(value["transfer_id"])})
