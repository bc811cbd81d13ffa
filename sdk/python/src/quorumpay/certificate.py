"""Certificates of one transfer or one payment, which verify offline."""

import base64
from dataclasses import dataclass
from typing import Any, Self

from .amount import format_amount
from .codec import Reader, check_bytes, check_integer, decode, encode_integer, encode_list
from .crypto import Domain, compute_hash, compute_root, get_path
from .errors import FormatError, VerificationError, report_malformed
from .network import Network
from .transfer import Output, Transfer, TransferHeader
from .vote import Vote, encode_votes, read_votes, verify_votes

# The magic bytes and the format version. Every file of version 1 also decodes as version 2.
_FILE_HEADER, _VERSION_1_FILE_HEADER = b"QPCF\x02", b"QPCF\x01"
_TRANSFER_VARIANT, _PAYMENT_VARIANT = b"\0", b"\1"


@dataclass(frozen=True)
class FinalityProof:
    """A transfer id's Merkle path in a batch, and that batch's votes."""

    leaf_count: int
    index: int
    path: tuple[bytes, ...]
    votes: tuple[Vote, ...]

    @classmethod
    def read(cls, reader: Reader) -> Self:
        leaf_count, index = reader.read_integer(2), reader.read_integer(2)
        return cls(leaf_count, index, reader.read_list(Reader.read_hash), read_votes(reader))

    def encode(self) -> bytes:
        numbers = encode_integer(self.leaf_count, 2) + encode_integer(self.index, 2)
        return numbers + encode_list(self.path) + encode_votes(self.votes)

    def verify(self, network: Network, transfer_id: bytes) -> bytes:
        root = compute_root(Domain.BATCH_NODE, transfer_id, self.index, self.leaf_count, self.path)
        batch_id = compute_hash(Domain.BATCH, encode_integer(self.leaf_count, 2), root)
        verify_votes(network, self.votes, batch_id, self.leaf_count, self.index)
        return transfer_id


@dataclass(frozen=True)
class PaymentCertificate:
    """One output of a final transfer, without the other outputs."""

    header: TransferHeader
    output_index: int
    # Empty if the transfer has no seed.
    salt: bytes
    output: Output
    output_path: tuple[bytes, ...]
    proof: FinalityProof

    def get_slot(self) -> tuple[bytes, int]:
        return self.header.sender, self.header.sequence

    def get_outputs(self) -> dict[int, Output]:
        return {self.output_index: self.output}

    def encode_file(self) -> bytes:
        return (
            _FILE_HEADER
            + _PAYMENT_VARIANT
            + self.header.encode()
            + encode_integer(self.output_index, 2)
            + self.salt
            + self.output.encode()
            + encode_list(self.output_path)
            + self.proof.encode()
        )

    def verify(self, network: Network) -> bytes:
        """Returns the transfer id, or raises `VerificationError`."""
        salt = check_bytes("salt", self.salt, self.header.get_seed_length())
        leaf, count = self.output.compute_leaf(salt), self.header.output_count
        root = compute_root(Domain.OUTPUT_NODE, leaf, self.output_index, count, self.output_path)
        return self.proof.verify(network, self.header.compute_id(network, root))


@dataclass(frozen=True)
class Certificate:
    """One final transfer. Any validator applies it."""

    transfer: Transfer
    proof: FinalityProof

    @classmethod
    def from_json(cls, network: Network, value: Any) -> Self:
        """Converts the JSON form of the HTTP API, without verifying it."""
        with report_malformed("certificate"):
            proof = FinalityProof(
                check_integer("leaf_count", value["leaf_count"], 0, 0xFFFF),
                check_integer("index", value["index"], 0, 0xFFFF),
                tuple(check_bytes("path hash", bytes.fromhex(text), 32) for text in value["path"]),
                decode(base64.b64decode(value["votes"], validate=True), read_votes),
            )
            return cls(Transfer.from_json(network, value["transfer"]), proof)

    def to_json(self, network: Network) -> dict[str, Any]:
        return {
            "transfer": self.transfer.to_json(network),
            "leaf_count": self.proof.leaf_count,
            "index": self.proof.index,
            "path": [node.hex() for node in self.proof.path],
            "votes": base64.b64encode(encode_votes(self.proof.votes)).decode(),
        }

    def get_slot(self) -> tuple[bytes, int]:
        return self.transfer.get_slot()

    def get_outputs(self) -> dict[int, Output]:
        return dict(enumerate(self.transfer.outputs))

    def encode_file(self) -> bytes:
        return _FILE_HEADER + _TRANSFER_VARIANT + self.transfer.encode() + self.proof.encode()

    def verify(self, network: Network) -> bytes:
        """Returns the transfer id, or raises `VerificationError`."""
        return self.proof.verify(network, self.transfer.compute_id(network))

    def extract_payments(self) -> list[PaymentCertificate]:
        """Returns a certificate for each output that discloses that output alone."""
        header, levels = self.transfer.get_header(), self.transfer.build_output_tree()
        return [
            PaymentCertificate(
                header,
                index,
                self.transfer.compute_salt(index),
                output,
                get_path(levels, index),
                self.proof,
            )
            for index, output in enumerate(self.transfer.outputs)
        ]


AnyCertificate = Certificate | PaymentCertificate


@dataclass(frozen=True)
class VerifiedPayment:
    """A final payment. Record `(transfer_id, output_index)` to credit it only once."""

    transfer_id: bytes
    output_index: int
    sender: str


def decode_certificate_file(contents: bytes) -> AnyCertificate:
    """Decodes a certificate file, without verifying it."""
    return decode(contents, _read_file)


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
    expected = Output(network.parse_address(recipient), amount, memo)
    (sender, _), outputs = certificate.get_slot(), certificate.get_outputs()
    indexes = [
        index
        for index, output in outputs.items()
        if output == expected and output_index in (None, index)
    ]
    payment = f"{format_amount(amount)} to {recipient}, memo {memo!r}"
    if not indexes:
        subject = "output" if output_index is None else f"output at index {output_index!r}"
        raise VerificationError(f"no {subject} pays {payment}")
    if len(indexes) > 1:
        raise VerificationError(f"outputs {indexes} each pay {payment}: pass `output_index`")
    return VerifiedPayment(certificate.verify(network), indexes[0], network.format_address(sender))


def _read_file(reader: Reader) -> AnyCertificate:
    file_header, variant = reader.read_bytes(len(_FILE_HEADER)), reader.read_bytes(1)
    if file_header not in (_FILE_HEADER, _VERSION_1_FILE_HEADER):
        raise FormatError(f"{file_header!r} does not start a certificate file of version 1 or 2")
    if variant == _TRANSFER_VARIANT:
        return Certificate(Transfer.read(reader), FinalityProof.read(reader))
    if variant != _PAYMENT_VARIANT:
        raise FormatError(f"certificate file variant {variant[0]} is unknown")
    header = TransferHeader.read(reader)
    return PaymentCertificate(
        header,
        reader.read_integer(2),
        reader.read_bytes(header.get_seed_length()),
        Output.read(reader),
        reader.read_list(Reader.read_hash),
        FinalityProof.read(reader),
    )
