"""Transfers, votes, certificates and signed reads, as docs/reference/protocol.md specifies them.

Signatures are verified by libsodium, which is stricter than ZIP 215. No process of a run makes a
signature on which the two differ.
"""

import functools
import tomllib
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

import bech32
from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

from .encoding import (
    Decoder,
    Domain,
    ProtocolError,
    compute_hash,
    compute_path,
    compute_root,
    encode_integer,
    encode_list,
    encode_string,
    encode_varint,
    follow_path,
    parse_amount,
)

BECH32M_CONSTANT = 0x2BC830A3
NONCE_SIZE, SEED_SIZE, SALT_SIZE = 4, 16, 16
FIRST_SET_REFERENCE = 4096
SHAPES_PER_KIND = 8192
CANCELLATION_KIND = 2
CONFIRMATION_FLAG = 1 << 15
KEY_PREFIX_SIZE = 6
OPENING_FEE = 10_000
OPENING_FEE_MEMO = b"quorumpay:opening-fee"
TRUNCATED_ACCOUNT = b"\x01"
CERTIFICATE_FILE_HEADER = b"QPCF\2"
KEY_CHANGE_FILE_HEADER = b"QPCF\3"
APPROVAL_SIZE = 69


class Slot(NamedTuple):
    sender: bytes
    sequence: int

    def __str__(self) -> str:
        return f"slot {self.sender.hex()}/{self.sequence}"

    def encode(self) -> bytes:
        return self.sender + encode_varint(self.sequence)


class Account(NamedTuple):
    balance: int = 0
    next_sequence: int = 0
    credit_count: int = 0

    def is_withheld(self) -> bool:
        """Recognizes the marker of a partial read, whose `next_sequence` is a lower bound."""
        return self._replace(next_sequence=0) == WITHHELD_ACCOUNT


WITHHELD_ACCOUNT = Account(credit_count=2**64 - 1)


class Output(NamedTuple):
    recipient: bytes
    amount: int
    memo: bytes = b""

    def encode(self) -> bytes:
        return self.recipient + encode_varint(self.amount) + bytes([len(self.memo)]) + self.memo

    def compute_leaf(self, salt: bytes) -> bytes:
        domain = Domain.SALTED_OUTPUT if salt else Domain.OUTPUT
        return compute_hash(domain, salt, self.recipient, encode_integer(self.amount, 8), self.memo)


class Header(NamedTuple):
    kind: int
    slot: Slot
    output_count: int
    nonce: bytes

    @property
    def shape(self) -> int:
        return SHAPES_PER_KIND * self.kind + self.output_count

    def encode(self) -> bytes:
        kind, slot, output_count, nonce = self
        return bytes([kind]) + slot.encode() + encode_varint(output_count) + nonce


class Transfer(NamedTuple):
    slot: Slot
    outputs: tuple[Output, ...]
    nonce: bytes = b""
    seed: bytes = b""
    """Kind 1 has a nonce with one output, and a seed with several. Kind 0 has neither.

    A transfer without outputs is a cancellation, of kind 2.
    """

    @property
    def header(self) -> Header:
        kind = int(bool(self.nonce or self.seed)) if self.outputs else CANCELLATION_KIND
        return Header(kind, self.slot, len(self.outputs), self.nonce)

    def encode(self) -> bytes:
        return b"".join([self.header.encode(), self.seed, *map(Output.encode, self.outputs)])

    def derive_salt(self, index: int) -> bytes:
        if not self.seed:
            return b""
        return compute_hash(Domain.OUTPUT_SALT, self.seed, encode_integer(index, 2))[:SALT_SIZE]

    def compute_leaves(self) -> list[bytes]:
        salts = map(self.derive_salt, range(len(self.outputs)))
        return list(map(Output.compute_leaf, self.outputs, salts))

    def compute_output_root(self) -> bytes:
        return compute_root(Domain.OUTPUT_NODE, self.compute_leaves() or [bytes(32)])


class SignedTransfer(NamedTuple):
    transfer: Transfer
    signature: bytes


class Vote(NamedTuple):
    signer: int
    refused: frozenset[int]
    timestamp_ms: int
    view: tuple[tuple[int, int], ...]
    encoding: bytes
    """The signer, the ballot and the signature, with the refused set in place."""

    @property
    def incarnation(self) -> int:
        return dict(self.view).get(self.signer, 0)

    @property
    def key_version(self) -> int:
        return self.incarnation >> 32


class Proof(NamedTuple):
    leaf_count: int
    leaf_index: int
    path: tuple[bytes, ...]
    votes: tuple[Vote, ...]

    @property
    def width(self) -> int:
        """The number of the batch's leaves."""
        return self.leaf_count & ~CONFIRMATION_FLAG


class Certificate(NamedTuple):
    transfer: Transfer
    proof: Proof


class Receipt(NamedTuple):
    """One payment of a certificate file. The decoder computed `transfer_id` from its contents."""

    slot: Slot
    transfer_id: bytes
    output_index: int
    output: Output
    proof: Proof


class SeatKey(NamedTuple):
    seat: int
    version: int
    public_key: bytes


@dataclass(frozen=True)
class Network:
    """The part of a network file that determines the network id and the committee id."""

    network_id: bytes
    committee_id: bytes
    address_prefix: str
    supply: int
    validator_keys: tuple[bytes, ...]
    later_keys: list[SeatKey] = field(default_factory=list, compare=False)
    """The keys that the checker has proposed, in that order."""

    @staticmethod
    def load(path: Path) -> "Network":
        file = tomllib.loads(path.read_text())
        keys = tuple(bytes.fromhex(validator["public_key"]) for validator in file["validators"])
        supply = parse_amount(file["genesis"]["supply"])
        network_id = compute_hash(
            Domain.NETWORK,
            encode_string(file["name"]),
            encode_string(file["address_prefix"]),
            encode_integer(file["genesis"]["account_count"], 8),
            encode_varint(supply),
            bytes.fromhex(file["genesis"]["file_hash"]),
            encode_list(keys),
        )
        epoch = encode_integer(file["epoch"], 8)
        committee_id = compute_hash(Domain.COMMITTEE, network_id, epoch, encode_list(keys))
        return Network(network_id, committee_id, file["address_prefix"], supply, keys)

    def get_seat_keys(self, seat: int) -> dict[int, bytes]:
        """Returns the keys of `seat` by version, with the current one last."""
        later = {key.version: key.public_key for key in self.later_keys if key.seat == seat}
        return {0: self.validator_keys[seat], **later}

    @property
    def validators(self) -> range:
        return range(len(self.validator_keys))

    @property
    def max_faulty(self) -> int:
        return (len(self.validator_keys) - 1) // 3

    @property
    def quorum(self) -> int:
        return len(self.validator_keys) - self.max_faulty


def compute_key_version(seat: int, counter: int, public_key: bytes) -> int:
    """The proposal changes neither the name nor the endpoint."""
    contents = bytes([seat]), encode_integer(counter, 2), public_key, b"\0\0"
    return counter << 16 | Decoder(compute_hash(Domain.KEY_CONTENTS, *contents)).read_integer(2)


@functools.cache
def format_address(network: Network, public_key: bytes) -> str:
    groups = bech32.convertbits(b"\0" + public_key, 8, 5)
    assert groups is not None
    prefix = bech32.bech32_hrp_expand(network.address_prefix)
    checksum = bech32.bech32_polymod(prefix + groups + [0] * 6) ^ BECH32M_CONSTANT
    groups += [checksum >> shift & 31 for shift in range(25, -1, -5)]
    return f"{network.address_prefix}1{''.join(bech32.CHARSET[group] for group in groups)}"


@functools.cache
def parse_address(network: Network, address: str) -> bytes:
    groups = [bech32.CHARSET.find(character) for character in address.rpartition("1")[2][:-6]]
    public_key = bytes(bech32.convertbits(groups, 5, 8, pad=False) or [])[1:]
    if format_address(network, public_key) != address:
        raise ProtocolError(f"address {address!r} is not canonical bech32m")
    return public_key


def hash_header(network: Network, header: Header, output_root: bytes) -> bytes:
    kind, slot, output_count, nonce = header
    counts = encode_integer(slot.sequence, 8) + encode_integer(output_count, 2)
    parts = [network.network_id, bytes([kind]), slot.sender, counts, output_root, nonce]
    return compute_hash(Domain.TRANSFER, *parts)


@functools.cache
def compute_transfer_id(network: Network, transfer: Transfer) -> bytes:
    return hash_header(network, transfer.header, transfer.compute_output_root())


def compute_batch_id(transfer_id: bytes, proof: Proof) -> bytes:
    leaf_count, leaf_index, path, _ = proof
    root = follow_path(Domain.BATCH_NODE, transfer_id, leaf_index, proof.width, path)
    return compute_hash(Domain.BATCH, encode_integer(leaf_count, 2), root)


def encode_prefixed_batch(network: Network, signed: SignedTransfer) -> bytes:
    """Returns the fields of a `PrefixedVote` on `signed` alone, with every address truncated."""
    transfer, signature = signed
    (sender, sequence), outputs, nonce, seed = transfer
    shape = 0 if transfer.header.shape == SHAPES_PER_KIND + 1 else transfer.header.shape
    compact = TRUNCATED_ACCOUNT + encode_varint(sequence) + encode_varint(shape) + nonce + seed
    compact += b"".join(output._replace(recipient=TRUNCATED_ACCOUNT).encode() for output in outputs)
    addresses = sender, *(output.recipient for output in outputs)
    prefixes = b"".join(address[:KEY_PREFIX_SIZE] for address in addresses)
    batch_id = compute_batch_id(compute_transfer_id(network, transfer), Proof(1, 0, (), ()))
    hints = encode_list([])
    return batch_id + encode_integer(len(compact), 4) + compact + prefixes + signature + hints


def encode_payment_certificate(certificate: Certificate, output_index: int) -> bytes:
    transfer, proof = certificate
    return b"".join(
        [
            transfer.header.encode(),
            encode_integer(output_index, 2),
            transfer.derive_salt(output_index),
            transfer.outputs[output_index].encode(),
            encode_list(compute_path(Domain.OUTPUT_NODE, transfer.compute_leaves(), output_index)),
            encode_integer(proof.leaf_count, 2),
            encode_integer(proof.leaf_index, 2),
            encode_list(proof.path),
            encode_list([vote.encoding for vote in proof.votes]),
        ]
    )


def encode_record(certificate: Certificate) -> bytes:
    transfer, proof = certificate
    indexes = b"".join(map(encode_varint, (1, proof.leaf_index, 1)))
    lists = proof.path, [vote.encoding for vote in proof.votes], [transfer.encode()]
    return encode_integer(proof.leaf_count, 2) + indexes + b"".join(map(encode_list, lists))


def encode_read_request(nonce: bytes, addresses: Sequence[bytes]) -> bytes:
    return nonce + encode_list(addresses)


def encode_accounts(accounts: Iterable[Account]) -> bytes:
    return encode_list([b"".join(map(encode_varint, account)) for account in accounts])


@functools.lru_cache(maxsize=1 << 16)
def is_signed(
    network: Network, domain: Domain, context: bytes, statement: bytes, key_version: int
) -> bool:
    """Verifies the encoding of a `Signed<T>`: a signer index, a body and a signature."""
    if statement[0] not in network.validators:
        return False
    if (key := network.get_seat_keys(statement[0]).get(key_version)) is None:
        return False
    message = compute_hash(domain, network.committee_id, context, statement[:-64])
    try:
        VerifyKey(key).verify(message, statement[-64:])
    except BadSignatureError:
        return False
    return True


def are_compatible(votes: Sequence[Vote]) -> bool:
    incarnations = {vote.signer: vote.incarnation for vote in votes}
    entries = (entry for vote in votes for entry in vote.view)
    return all(known <= incarnations.get(validator, known) for validator, known in entries)


def find_votes_error(
    network: Network, domain: Domain, context: bytes, votes: Sequence[Vote]
) -> str | None:
    signers = [vote.signer for vote in votes]
    if signers != sorted(set(signers)):
        return f"the signers {signers} do not strictly ascend"
    if not are_compatible(votes):
        return f"the views {[vote.view for vote in votes]} are incompatible"
    for vote in votes:
        if not is_signed(network, domain, context, vote.encoding, vote.key_version):
            return f"the signature of validator {vote.signer} is invalid"
    return None


def find_proof_error(network: Network, transfer_id: bytes, proof: Proof) -> str | None:
    """Returns the rule of certificate verification that `proof` breaks, or None if it is valid."""
    try:
        batch_id = compute_batch_id(transfer_id, proof)
    except ProtocolError as error:
        return str(error)
    if votes_error := find_votes_error(network, Domain.VOTE, batch_id, proof.votes):
        return votes_error
    for vote in proof.votes:
        if max(vote.refused, default=0) >= proof.width:
            return f"validator {vote.signer} refuses an index beyond {proof.width} leaves"
    accepting_count = sum(proof.leaf_index not in vote.refused for vote in proof.votes)
    if accepting_count < network.quorum:
        return f"{accepting_count} votes accept the transfer, and a quorum is {network.quorum}"
    return None


def find_compatible_set(votes: Sequence[Vote], size: int) -> tuple[Vote, ...] | None:
    """Returns compatible votes of `size` ascending signers, if `votes` has any.

    It branches on the vote with the most conflicts: a set omits either it or all of those.
    """
    conflicts: dict[Vote, set[Vote]] = {vote: set() for vote in votes}
    incarnations = {vote: vote.incarnation for vote in votes}
    for vote in votes:
        view = dict(vote.view)
        for other, incarnation in incarnations.items():
            if other.signer != vote.signer and view.get(other.signer, 0) > incarnation:
                conflicts[vote].add(other)
                conflicts[other].add(vote)

    def search_subsets(candidates: set[Vote]) -> tuple[Vote, ...] | None:
        by_signer = {vote.signer: vote for vote in candidates}
        if len(by_signer) < size:
            return None
        vote = max(candidates, key=lambda entry: len(conflicts[entry] & candidates))
        if conflicts[vote].isdisjoint(candidates):
            return tuple(by_signer[signer] for signer in sorted(by_signer)[:size])
        return search_subsets(candidates - {vote}) or search_subsets(candidates - conflicts[vote])

    return search_subsets(set(votes))


def assemble_proof(
    network: Network, leaf: bytes, votes: Iterable[Vote], leaf_count: int = 1
) -> Proof | None:
    """Searches votes on the batch that holds only `leaf` for a compatible quorum."""
    proof = Proof(leaf_count, 0, (), ())
    batch_id = compute_batch_id(leaf, proof)
    candidates: dict[tuple[int, object], Vote] = {}
    for vote in votes:
        if not (vote.refused or (vote.signer, vote.view) in candidates) and is_signed(
            network, Domain.VOTE, batch_id, vote.encoding, vote.key_version
        ):
            candidates[vote.signer, vote.view] = vote
    subset = find_compatible_set(list(candidates.values()), network.quorum)
    return proof._replace(votes=subset) if subset else None


def assemble_certificate(
    network: Network, transfer: Transfer, votes: Iterable[Vote]
) -> Certificate | None:
    proof = assemble_proof(network, compute_transfer_id(network, transfer), votes)
    return Certificate(transfer, proof) if proof else None


def read_refused_set(decoder: Decoder, earlier_sets: list[bytes]) -> bytes:
    """Returns the encoding of a vote's set, which may be a reference to one of `earlier_sets`."""
    start = decoder.offset
    number = decoder.read_varint() - FIRST_SET_REFERENCE
    if number >= len(earlier_sets):
        raise ProtocolError(f"a vote refers to refused set {number} of {len(earlier_sets)}")
    if number >= 0:
        return earlier_sets[number]
    decoder.offset = start
    indexes, encoding = decoder.read_index_set(), decoder.data[start : decoder.offset]
    if encoding in earlier_sets:
        raise ProtocolError("a vote list repeats a refused set instead of referring to it")
    if indexes:
        earlier_sets.append(encoding)
    return encoding


def decode_account(decoder: Decoder) -> Account:
    return Account(*(decoder.read_varint() for _ in range(3)))


def decode_incarnation(decoder: Decoder) -> int:
    """Returns the key version in the high 32 bits, and the count in the low ones."""
    return decoder.read_integer(4) or decoder.read_varint() << 32 | decoder.read_integer(4)


def decode_view(decoder: Decoder) -> tuple[tuple[int, int], ...]:
    entry_count = decoder.read_varint()
    return tuple((decoder.read_integer(1), decode_incarnation(decoder)) for _ in range(entry_count))


def decode_vote(decoder: Decoder, earlier_sets: list[bytes]) -> Vote:
    signer, set_encoding = decoder.read_integer(1), read_refused_set(decoder, earlier_sets)
    start = decoder.offset
    timestamp_ms, _log_position = decoder.read_varint(), decoder.read_varint()
    view = decode_view(decoder)
    decoder.read_bytes(64)
    encoding = bytes([signer]) + set_encoding + decoder.data[start : decoder.offset]
    return Vote(signer, Decoder(set_encoding).read_index_set(), timestamp_ms, view, encoding)


@functools.lru_cache(maxsize=1 << 10)
def decode_votes(data: bytes) -> tuple[Vote, ...]:
    decoder = Decoder(data)
    earlier_sets: list[bytes] = []
    votes = decoder.read_list(lambda: decode_vote(decoder, earlier_sets))
    decoder.require_end()
    return votes


def decode_key_change(decoder: Decoder) -> tuple[int, int]:
    """Returns the seat and the version of a change that has no name and no endpoint."""
    seat, counter, public_key = (
        decoder.read_integer(1),
        decoder.read_integer(2),
        decoder.read_hash(),
    )
    _options_and_signature = decoder.read_bytes(2 + 64)
    decoder.read_list(lambda: decoder.read_bytes(APPROVAL_SIZE))
    return seat, compute_key_version(seat, counter, public_key)


def decode_file_votes(decoder: Decoder, has_key_changes: bool) -> tuple[Vote, ...]:
    """Reads the end of a certificate file, which must have the change of each later key."""
    earlier_sets: list[bytes] = []
    votes = decoder.read_list(lambda: decode_vote(decoder, earlier_sets))
    changes = decoder.read_list(lambda: decode_key_change(decoder)) if has_key_changes else ()
    decoder.require_end()
    for vote in votes:
        if vote.key_version and (vote.signer, vote.key_version) not in changes:
            raise ProtocolError(f"a certificate file lacks the key change of seat {vote.signer}")
    return votes


def decode_output(decoder: Decoder) -> Output:
    recipient, amount = decoder.read_hash(), decoder.read_varint()
    return Output(recipient, amount, decoder.read_bytes(decoder.read_integer(1)))


def decode_receipts(network: Network, file: bytes) -> list[Receipt]:
    """Returns the payments that a certificate file of either variant discloses."""
    decoder = Decoder(file)
    magic, variant, kind = decoder.read_bytes(5), decoder.read_integer(1), decoder.read_integer(1)
    if magic not in (CERTIFICATE_FILE_HEADER, KEY_CHANGE_FILE_HEADER) or variant > 1 or kind > 1:
        raise ProtocolError(f"a certificate file starts with {file[:7]!r}")
    slot, output_count = Slot(decoder.read_hash(), decoder.read_varint()), decoder.read_varint()
    nonce = decoder.read_bytes(NONCE_SIZE if kind == 1 and output_count == 1 else 0)
    is_salted = kind == 1 and output_count > 1
    if variant == 0:
        seed = decoder.read_bytes(SEED_SIZE if is_salted else 0)
        outputs = {index: decode_output(decoder) for index in range(output_count)}
        transfer_id = compute_transfer_id(
            network, Transfer(slot, tuple(outputs.values()), nonce, seed)
        )
    else:
        index, salt = decoder.read_integer(2), decoder.read_bytes(SALT_SIZE if is_salted else 0)
        output, path = decode_output(decoder), decoder.read_list(decoder.read_hash)
        root = follow_path(Domain.OUTPUT_NODE, output.compute_leaf(salt), index, output_count, path)
        outputs = {index: output}
        transfer_id = hash_header(network, Header(kind, slot, output_count, nonce), root)
    leaf_count, leaf_index = decoder.read_integer(2), decoder.read_integer(2)
    path = decoder.read_list(decoder.read_hash)
    votes = decode_file_votes(decoder, magic == KEY_CHANGE_FILE_HEADER)
    proof = Proof(leaf_count, leaf_index, path, votes)
    return [Receipt(slot, transfer_id, index, output, proof) for index, output in outputs.items()]
