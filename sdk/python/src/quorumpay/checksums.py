"""Detects a changed, outdated or lost entry in any `Store`.

A checksum beside each value would miss a lost idempotency key, which would be paid again. So the
checksums form a Merkle trie over the hashes of the keys, and each read, of an absent key too, is
verified from its root. The trie is in the same store, and changes in the same commits:

    checksums            the checksum of the root node
    checksums/<prefix>   the node for the key hashes with that hexadecimal prefix, as a JSON object

A leaf maps key hashes to checksums of values. An inner node maps digits to checksums of children.
"""

import hashlib
import json
from collections import defaultdict
from collections.abc import Mapping
from functools import lru_cache

from .errors import WalletError
from .store import Store, build_corrupt_store

_ROOT_KEY = "checksums"
# A full leaf has 2.2 KB, which fits in one database page.
_MAX_LEAF_ENTRIES = 32
# Twice the 4,369 nodes of the top four levels, which are all inner nodes of two million entries.
_MAX_CACHED_NODES = 8192


class VerifiedStore:
    """Reads and commits through a `Store`, or raises `WalletError("corrupt_store")`."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._read_node = lru_cache(_MAX_CACHED_NODES)(self._load_node)
        self._root = store.read_value(_ROOT_KEY)
        # The checksums of a store of format 1, which the next commit adds to the trie.
        self._migrated = self._compute_format_1_checksums() if self._root is None else {}

    def read_value(self, key: str) -> str | None:
        key_hash, depth, node = _compute_checksum(key), 0, self._read_node("", self._root)
        while checksum := node.get(key_hash[depth]):
            depth += 1
            node = self._read_node(key_hash[:depth], checksum)
        return self._read_verified(key, node.get(key_hash) or self._migrated.get(key_hash))

    def commit_batch(self, batch: Mapping[str, str | None]) -> None:
        writes = dict(batch)
        changes = self._migrated | {
            _compute_checksum(key): None if value is None else _compute_checksum(value)
            for key, value in batch.items()
        }
        writes[_ROOT_KEY] = self._update_node("", self._root, changes, writes)
        self._store.commit_batch(writes)
        self._root, self._migrated = writes[_ROOT_KEY], {}

    def _update_node(
        self,
        prefix: str,
        checksum: str | None,
        changes: Mapping[str, str | None],
        writes: dict[str, str | None],
    ) -> str:
        """Adds the changed nodes under `prefix` to `writes`, and returns its new checksum."""
        node: dict[str, str | None] = {**self._read_node(prefix, checksum), **changes}
        key_hashes = [name for name in node if len(name) > 1]
        if len(key_hashes) < len(node) or len(node) > _MAX_LEAF_ENTRIES:
            groups: dict[str, dict[str, str | None]] = defaultdict(dict)
            for key_hash in key_hashes:
                groups[key_hash[len(prefix)]][key_hash] = node.pop(key_hash)
            for digit, group in groups.items():
                node[digit] = self._update_node(prefix + digit, node.get(digit), group, writes)
        present = {name: value for name, value in node.items() if value}
        text = writes[f"{_ROOT_KEY}/{prefix}"] = json.dumps(present, separators=(",", ":"))
        return _compute_checksum(text)

    def _load_node(self, prefix: str, checksum: str | None) -> Mapping[str, str]:
        return dict(json.loads(self._read_verified(f"{_ROOT_KEY}/{prefix}", checksum) or "{}"))

    def _read_verified(self, key: str, expected: str | None) -> str | None:
        value = self._store.read_value(key)
        if value is None and expected is not None:
            raise build_corrupt_store(f"entry {key!r} is missing")
        if value is not None and _compute_checksum(value) != expected:
            raise build_corrupt_store(f"entry {key!r} does not match its checksum")
        return value

    def _compute_format_1_checksums(self) -> dict[str, str]:
        """A store without a root must be empty, or have format 1, which had no checksums."""
        header, list_keys = (
            self._store.read_value("header"),
            getattr(self._store, "list_keys", None),
        )
        keys = list(list_keys()) if list_keys else []
        if header is None and not keys:
            return {}
        if '"version": 1,' not in (header or ""):
            raise build_corrupt_store(f"entry {_ROOT_KEY!r} is missing")
        if not list_keys:
            raise WalletError("wrong_store", "migrating format 1 needs `list_keys` in the `Store`")
        checksums = {}
        for key in keys:
            if (value := self._store.read_value(key)) is None:
                raise build_corrupt_store(f"entry {key!r} is listed but unreadable")
            checksums[_compute_checksum(key)] = _compute_checksum(value)
        return checksums


def _compute_checksum(text: str) -> str:
    """Returns 128 bits, so that whoever chooses idempotency keys cannot find a collision."""
    return hashlib.sha256(text.encode()).hexdigest()[:32]
