"""Votes, and the rule that decides whether they certify a transfer."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from itertools import pairwise
from typing import Self

from .codec import Reader
from .crypto import Domain
from .errors import FormatError, VerificationError
from .network import MAX_VALIDATORS, Network

MAX_BATCH_TRANSFERS = 4096


@dataclass(frozen=True)
class Vote:
    """A validator's acceptance of each transfer of a batch outside `refused`."""

    signer: int
    refused: tuple[range, ...]
    # The highest incarnation that the signer knows for each validator. An absent one is 0.
    view: Mapping[int, int]
    # The signed encoding, which also has the signer's time and log position.
    ballot: bytes
    signature: bytes

    @classmethod
    def read(cls, reader: Reader) -> Self:
        signer, ballot_offset = reader.read_integer(1), reader.offset
        refused = _read_index_set(reader)
        _timestamp_ms, _log_position = reader.read_varint(), reader.read_varint()
        view, ballot = _read_view(reader), reader.get_bytes_since(ballot_offset)
        return cls(signer, refused, view, ballot, reader.read_bytes(64))

    def encode(self) -> bytes:
        return bytes([self.signer]) + self.ballot + self.signature


def read_votes(reader: Reader) -> tuple[Vote, ...]:
    return reader.read_list(Vote.read, MAX_VALIDATORS)


def verify_votes(
    network: Network, votes: Sequence[Vote], batch_id: bytes, leaf_count: int, index: int
) -> None:
    """Raises `VerificationError` unless `votes` certify the transfer at `index` of the batch."""
    if any(left.signer >= right.signer for left, right in pairwise(votes)):
        raise VerificationError("the signers of the votes are repeated or out of order")
    accept_count = sum(all(index not in run for run in vote.refused) for vote in votes)
    if accept_count < network.quorum or index >= MAX_BATCH_TRANSFERS:
        raise VerificationError(f"fewer than {network.quorum} votes accept index {index}")
    for vote in votes:
        signer = vote.signer
        if any(other.view.get(signer, 0) > vote.view.get(signer, 0) for other in votes):
            raise VerificationError(f"validator {signer} voted in a superseded incarnation")
        if vote.refused and vote.refused[-1].stop > leaf_count:
            raise VerificationError(f"validator {signer} refused an index beyond {leaf_count}")
        if not network.verify_statement(Domain.VOTE, batch_id, signer, vote.ballot, vote.signature):
            raise VerificationError(
                f"validator {signer} did not sign for this transfer and network"
            )


def _read_index_set(reader: Reader) -> tuple[range, ...]:
    runs: list[range] = []
    for _ in range(reader.read_varint(MAX_BATCH_TRANSFERS)):
        gap, length = reader.read_varint(), reader.read_varint()
        start = gap + (runs[-1].stop if runs else 0)
        if length == 0 or (gap == 0 and runs) or start + length > MAX_BATCH_TRANSFERS:
            raise FormatError(f"index run {start}..{start + length} is empty, adjacent or too high")
        runs.append(range(start, start + length))
    return tuple(runs)


def _read_view(reader: Reader) -> dict[int, int]:
    view: dict[int, int] = {}
    for _ in range(reader.read_varint(MAX_VALIDATORS)):
        validator, incarnation = reader.read_integer(1), reader.read_integer(4)
        if incarnation == 0 or validator <= next(reversed(view), -1):
            raise FormatError(f"view entry {validator} is zero or out of order")
        view[validator] = incarnation
    return view
