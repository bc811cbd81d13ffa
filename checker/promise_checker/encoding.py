"""The binary primitives, hashes, Merkle trees and amounts of docs/reference/protocol.md."""

import hashlib
from collections.abc import Callable, Sequence
from enum import IntEnum
from typing import TypeVar

T = TypeVar("T")

UNITS_PER_COIN = 1_000_000
MAX_BATCH_SIZE = 4096


class ProtocolError(Exception):
    """Bytes that docs/reference/protocol.md does not allow."""


class Domain(IntEnum):
    NETWORK = 1
    COMMITTEE = 2
    OUTPUT = 3
    OUTPUT_NODE = 4
    TRANSFER = 5
    BATCH_NODE = 6
    BATCH = 7
    VOTE = 8
    READ_REQUEST = 11
    READ_REPLY = 12
    ACCOUNT_QUERY = 17
    OUTPUT_SALT = 24
    SALTED_OUTPUT = 25
    ROW = 26
    ROW_NODE = 27
    CHECKPOINT = 28
    PARTIAL_READ_REQUEST = 34
    REVOCATION = 40
    CONFIRMATION = 41
    KEY_CONTENTS = 50


def compute_hash(domain: Domain, *parts: bytes) -> bytes:
    return hashlib.sha256(bytes([domain]) + b"".join(parts)).digest()


def encode_integer(value: int, size: int) -> bytes:
    return value.to_bytes(size, "little")


def encode_varint(value: int) -> bytes:
    encoded = bytearray()
    while value >= 0x80:
        encoded.append(value & 0x7F | 0x80)
        value >>= 7
    return bytes([*encoded, value])


def encode_string(text: str) -> bytes:
    return encode_integer(len(text.encode()), 4) + text.encode()


def encode_list(items: Sequence[bytes]) -> bytes:
    return encode_integer(len(items), 4) + b"".join(items)


class Decoder:
    """Reads values from the start of a byte string, and accepts only their canonical encodings."""

    def __init__(self, data: bytes) -> None:
        self.data = data
        self.offset = 0

    def read_bytes(self, size: int) -> bytes:
        if self.offset + size > len(self.data):
            raise ProtocolError(f"{size} bytes at offset {self.offset} exceed {len(self.data)}")
        self.offset += size
        return self.data[self.offset - size : self.offset]

    def read_hash(self) -> bytes:
        return self.read_bytes(32)

    def read_integer(self, size: int) -> int:
        return int.from_bytes(self.read_bytes(size), "little")

    def read_varint(self) -> int:
        value = 0
        for shift in range(0, 64, 7):
            byte = self.read_integer(1)
            value |= (byte & 0x7F) << shift
            if byte < 0x80 and (byte or not shift) and value < 1 << 64:
                return value
            if byte < 0x80:
                break
        raise ProtocolError(f"the varint before offset {self.offset} is not canonical")

    def read_list(self, read_item: Callable[[], T]) -> tuple[T, ...]:
        return tuple(read_item() for _ in range(self.read_integer(4)))

    def read_index_set(self) -> frozenset[int]:
        indexes: set[int] = set()
        end = 0
        for run_index in range(self.read_varint()):
            gap, length = self.read_varint(), self.read_varint()
            end += gap + length
            if not length or (run_index and not gap) or end > MAX_BATCH_SIZE:
                raise ProtocolError(f"index run {run_index} has gap {gap} and length {length}")
            indexes.update(range(end - length, end))
        return frozenset(indexes)

    def require_end(self) -> None:
        if self.offset != len(self.data):
            raise ProtocolError(f"{len(self.data) - self.offset} trailing bytes")


def compute_root(domain: Domain, leaves: Sequence[bytes]) -> bytes:
    while len(leaves) > 1:
        pairs = [leaves[index : index + 2] for index in range(0, len(leaves), 2)]
        leaves = [compute_hash(domain, *pair) if len(pair) == 2 else pair[0] for pair in pairs]
    return leaves[0]


def compute_path(domain: Domain, leaves: Sequence[bytes], index: int) -> list[bytes]:
    widths = (1 << level for level in range((len(leaves) - 1).bit_length()))
    subtrees = (leaves[(index // width ^ 1) * width :][:width] for width in widths)
    return [compute_root(domain, subtree) for subtree in subtrees if subtree]


def follow_path(
    domain: Domain, node: bytes, index: int, width: int, path: Sequence[bytes]
) -> bytes:
    """Returns the root of a tree with `width` leaves, of which leaf `index` is `node`."""
    if index >= width:
        raise ProtocolError(f"leaf index {index} is not below the leaf count {width}")
    siblings = list(path)
    while width > 1:
        if index % 2 or index + 1 < width:
            if not siblings:
                raise ProtocolError(f"a Merkle path of {len(path)} hashes is too short")
            pair = (siblings.pop(0), node)
            node = compute_hash(domain, *(pair if index % 2 else pair[::-1]))
        index, width = index // 2, (width + 1) // 2
    if siblings:
        raise ProtocolError(f"a Merkle path of {len(path)} hashes is too long")
    return node


def format_amount(amount: int) -> str:
    return f"{amount // UNITS_PER_COIN}.{amount % UNITS_PER_COIN:06}"


def parse_amount(text: str) -> int:
    coins, _, fraction = text.partition(".")
    if len(fraction) != 6:
        raise ProtocolError(f"amount {text!r} does not have 6 decimal places")
    return int(coins + fraction)
