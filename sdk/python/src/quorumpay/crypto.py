"""Domain-separated SHA-256, Merkle trees, and Ed25519 keys."""

import hashlib
import secrets
from collections.abc import Sequence
from enum import IntEnum
from typing import Self

import nacl.signing

from .codec import check_bytes
from .errors import VerificationError


class Domain(IntEnum):
    """The first byte of every hashed message."""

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
    SLOT_STATE = 23
    OUTPUT_SALT = 24
    SALTED_OUTPUT = 25


def compute_hash(domain: Domain, *parts: bytes) -> bytes:
    return hashlib.sha256(bytes([domain]) + b"".join(parts)).digest()


def build_tree(domain: Domain, leaves: Sequence[bytes]) -> list[Sequence[bytes]]:
    """Returns the levels from the leaves to the root. An unpaired node moves up unchanged."""
    levels = [leaves]
    while len(level := levels[-1]) > 1:
        pairs = (level[index : index + 2] for index in range(0, len(level), 2))
        levels.append([compute_hash(domain, *pair) if pair[1:] else pair[0] for pair in pairs])
    return levels


def get_path(levels: Sequence[Sequence[bytes]], index: int) -> tuple[bytes, ...]:
    """Returns the Merkle path of the leaf at `index` in a tree from `build_tree`."""
    siblings = ((level, (index >> height) ^ 1) for height, level in enumerate(levels))
    return tuple(level[sibling] for level, sibling in siblings if sibling < len(level))


def compute_root(
    domain: Domain, leaf: bytes, index: int, leaf_count: int, path: Sequence[bytes]
) -> bytes:
    """Returns the root that `path` leads to from the leaf at `index`."""
    if not 0 <= index < leaf_count:
        raise VerificationError(f"leaf index {index} is not below the leaf count {leaf_count}")
    heights = range((leaf_count - 1).bit_length())
    paired = [height for height in heights if (index >> height) ^ 1 <= (leaf_count - 1) >> height]
    if len(path) != len(paired):
        raise VerificationError(f"Merkle path has {len(path)} hashes, expected {len(paired)}")
    node = leaf
    for height, sibling in zip(paired, path, strict=True):
        node = compute_hash(domain, *((sibling, node) if index >> height & 1 else (node, sibling)))
    return node


class SigningKey:
    """An account's Ed25519 key. Its 32-byte `seed` is the secret to store and back up."""

    def __init__(self, seed: bytes) -> None:
        self.seed = check_bytes("seed", seed, 32)
        self._key = nacl.signing.SigningKey(seed)
        self.public_key = bytes(self._key.verify_key)

    @classmethod
    def generate(cls) -> Self:
        """Returns a key from the operating system's random source."""
        return cls(secrets.token_bytes(32))

    def sign_digest(self, digest: bytes) -> bytes:
        return self._key.sign(digest).signature
