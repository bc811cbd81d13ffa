"""Checkpoints and their certificates, as docs/reference/protocol.md specifies them."""

from typing import NamedTuple

from .encoding import Decoder, Domain, compute_hash, compute_root, encode_integer, encode_varint
from .protocol import Account, Network, Vote, decode_account, decode_view, find_votes_error

Rows = dict[bytes, Account]


class Checkpoint(NamedTuple):
    time_s: int
    transfer_count: int
    row_count: int
    supply: int
    root: bytes

    def __str__(self) -> str:
        return f"checkpoint {self.transfer_count}"

    def encode(self) -> bytes:
        counts = encode_integer(self.transfer_count, 8) + encode_integer(self.row_count, 4)
        supply = encode_varint(self.supply)
        return b"\0" + encode_integer(self.time_s, 8) + counts + supply + self.root


class CheckpointCertificate(NamedTuple):
    checkpoint: Checkpoint
    votes: tuple[Vote, ...]
    """The signed views. They have no refused set and no timestamp."""


def decode_signed_view(decoder: Decoder) -> Vote:
    start = decoder.offset
    signer, view, _ = decoder.read_integer(1), decode_view(decoder), decoder.read_bytes(64)
    return Vote(signer, frozenset(), 0, view, decoder.data[start : decoder.offset])


def decode_certificate(decoder: Decoder) -> CheckpointCertificate:
    _version, time_s, transfer_count, row_count = map(decoder.read_integer, (1, 8, 8, 4))
    supply, root = decoder.read_varint(), decoder.read_hash()
    checkpoint = Checkpoint(time_s, transfer_count, row_count, supply, root)
    return CheckpointCertificate(checkpoint, decoder.read_list(lambda: decode_signed_view(decoder)))


def decode_chunk(chunk: Decoder) -> Rows:
    _index, decoder = chunk.read_integer(4), Decoder(chunk.read_bytes(chunk.read_integer(4)))
    rows = []
    while decoder.offset < len(decoder.data):
        rows.append((decoder.read_hash(), decode_account(decoder)))
    return dict(rows)


def compute_checkpoint(time_s: int, rows: Rows) -> Checkpoint:
    leaves = [
        compute_hash(Domain.ROW, address, *map(encode_varint, account))
        for address, account in sorted(rows.items())
    ]
    transfer_count = sum(account.next_sequence for account in rows.values())
    supply = sum(account.balance for account in rows.values())
    root = compute_root(Domain.ROW_NODE, leaves)
    return Checkpoint(time_s, transfer_count, len(rows), supply, root)


def find_certificate_error(network: Network, certificate: CheckpointCertificate) -> str | None:
    checkpoint, votes = certificate
    if len(votes) < network.quorum:
        return f"it has {len(votes)} signatures, and a quorum is {network.quorum}"
    return find_votes_error(network, Domain.CHECKPOINT, checkpoint.encode(), votes)
