"""Votes, and the rule that decides whether they certify a transfer."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from itertools import pairwise

from .codec import Reader, encode_list, encode_varint
from .crypto import Domain
from .errors import FormatError, VerificationError
from .network import MAX_VALIDATORS, Network

MAX_BATCH_TRANSFERS = 4096
# In place of a run count, this value plus n refers to the list's n-th distinct non-empty set.
_FIRST_REFERENCE = 4096

_IndexSet = tuple[range, ...]


@dataclass(frozen=True)
class Vote:
    """A validator's acceptance of each transfer of a batch outside `refused`."""

    signer: int
    refused: _IndexSet
    # The highest incarnation that the signer knows for each validator. An absent one is 0.
    view: Mapping[int, int]
    # The signed encoding after `refused`: the signer's time, its log position and `view`.
    metadata: bytes
    signature: bytes


def read_votes(reader: Reader) -> tuple[Vote, ...]:
    """Also accepts the form of version 1, which repeats each refused set instead of a reference."""
    sets: list[_IndexSet] = []
    repetition_forms: set[bool] = set()

    def read_vote(reader: Reader) -> Vote:
        signer = reader.read_integer(1)
        number = reader.read_varint(_FIRST_REFERENCE + len(sets) - 1)
        is_reference = number >= _FIRST_REFERENCE
        refused = sets[number - _FIRST_REFERENCE] if is_reference else _read_runs(reader, number)
        if refused in sets:
            repetition_forms.add(is_reference)
        elif refused:
            sets.append(refused)
        if len(repetition_forms) > 1:
            raise FormatError("vote list has both a reference and a repeated refused set")
        metadata_offset = reader.offset
        _timestamp_ms, _log_position = reader.read_varint(), reader.read_varint()
        view, metadata = _read_view(reader), reader.get_bytes_since(metadata_offset)
        return Vote(signer, refused, view, metadata, reader.read_bytes(64))

    return reader.read_list(read_vote, MAX_VALIDATORS)


def encode_votes(votes: Sequence[Vote]) -> bytes:
    references: dict[_IndexSet, bytes] = {}
    items = []
    for vote in votes:
        refused = references.get(vote.refused) or _encode_index_set(vote.refused)
        if vote.refused:
            references.setdefault(vote.refused, encode_varint(_FIRST_REFERENCE + len(references)))
        items.append(bytes([vote.signer]) + refused + vote.metadata + vote.signature)
    return encode_list(items)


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
        body = _encode_index_set(vote.refused) + vote.metadata
        if not network.verify_statement(Domain.VOTE, batch_id, signer, body, vote.signature):
            raise VerificationError(
                f"validator {signer} did not sign for this transfer and network"
            )


def _encode_index_set(runs: _IndexSet) -> bytes:
    numbers = [len(runs)]
    for previous, run in pairwise([range(0), *runs]):
        numbers += run.start - previous.stop, len(run)
    return b"".join(map(encode_varint, numbers))


def _read_runs(reader: Reader, run_count: int) -> _IndexSet:
    runs: list[range] = []
    for _ in range(run_count):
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
