"""The network file, which is a client's root of trust, and the network's addresses."""

import json
from collections.abc import Mapping
from os import PathLike
from pathlib import Path
from typing import Any, Self

from . import _native
from ._core import call_native
from .errors import FormatError

# Twice the core's limit, so that it refuses a longer file.
_MAX_READ_BYTES = 2 << 20


class Network:
    """A committee of validators, and the URLs of its gateways and indexers."""

    name: str
    address_prefix: str
    id: bytes
    committee_id: bytes
    validator_keys: list[bytes]
    max_faulty: int
    quorum: int
    gateway_urls: list[str]
    indexer_urls: list[str]

    def __init__(self, description: Mapping[str, Any] | bytes) -> None:
        """Takes a network file, parsed or not. For the body of `/v1/network`, also compare `id`."""
        self._description = description
        if isinstance(description, bytes):
            self._native = call_native(_native.Network, {"toml": description})
        else:
            self._native = call_native(_native.Network, {"json": json.dumps(dict(description))})
        vars(self).update(self._evaluate_function("get_summary"))

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), (self._description,)

    @classmethod
    def load(cls, path: str | PathLike[str]) -> Self:
        """Reads a `network.toml` of up to 1 MiB."""
        with Path(path).open("rb") as file:
            return cls(file.read(_MAX_READ_BYTES))

    def format_address(self, public_key: bytes) -> str:
        return self._evaluate_function("format_address", public_key=public_key)

    def parse_address(self, text: str) -> bytes:
        """Returns the public key of an address in lowercase or, as QR codes have it, uppercase."""
        if not isinstance(text, str):
            raise FormatError(f"address is of type {type(text).__name__}, expected bech32m text")
        return self._evaluate_function("parse_address", text=text)

    def _evaluate_function(self, name: str, **arguments: object) -> Any:
        return call_native(self._native.evaluate_function, {name: arguments})
