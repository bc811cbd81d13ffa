"""The network file, which is a client's root of trust, and the network's addresses."""

import re
import tomllib
from collections.abc import Mapping
from os import PathLike
from pathlib import Path
from typing import Any, Self

from bech32 import CHARSET, bech32_hrp_expand, bech32_polymod, convertbits

from .amount import parse_amount
from .codec import (
    check_bytes,
    check_integer,
    encode_integer,
    encode_list,
    encode_string,
    encode_varint,
)
from .crypto import Domain, compute_hash
from .errors import FormatError, report_malformed
from .zip215 import is_valid_public_key, verify_signature

MAX_VALIDATORS = 256
_MIN_VALIDATORS = 4
# Five times the file of 256 validators and gateways with the longest host names.
_MAX_FILE_BYTES = 1 << 20
_ED25519_SCHEME = b"\0"
# The `bech32` package predates bech32m, which differs from it only in this constant (BIP 350).
_BECH32M_CONSTANT = 0x2BC830A3
_CHECKSUM_LENGTH = 6
_ADDRESS_PATTERN = re.compile(f"([a-z]{{1,30}})1([{CHARSET}]{{6,88}})")


class Network:
    """A committee of validators, and the URLs of its gateways and indexers."""

    def __init__(self, description: Mapping[str, Any]) -> None:
        """Takes a parsed network file. For the body of `/v1/network`, also compare `id`."""
        with report_malformed("network description"):
            check_integer("version", description["version"], 1, 1)
            self.name: str = description["name"]
            self.address_prefix: str = description["address_prefix"]
            if not re.fullmatch("[a-z]{1,30}", self.address_prefix):
                raise FormatError("address_prefix is not 1 to 30 lowercase ASCII letters")
            self.validator_keys = _parse_validator_keys(description["validators"])
            genesis, keys = description["genesis"], encode_list(self.validator_keys)
            self.id = compute_hash(
                Domain.NETWORK,
                encode_string(self.name),
                encode_string(self.address_prefix),
                encode_integer(int(genesis["account_count"]), 8),
                encode_varint(parse_amount(genesis["supply"])),
                check_bytes("genesis.file_hash", bytes.fromhex(genesis["file_hash"]), 32),
                keys,
            )
            epoch = encode_integer(int(description["epoch"]), 8)
            self.committee_id = compute_hash(Domain.COMMITTEE, self.id, epoch, keys)
            # The input of rendezvous hashing for each URL.
            self.gateway_identities = {
                str(item["http_url"]): _parse_gateway_identity(item)
                for item in description.get("gateways", [])
                if "http_url" in item
            }
            self.gateway_urls = list(self.gateway_identities)
            self.indexer_urls = [str(url) for url in description.get("indexers", [])]
        self.max_faulty = (len(self.validator_keys) - 1) // 3
        self.quorum = len(self.validator_keys) - self.max_faulty

    @classmethod
    def load(cls, path: str | PathLike[str]) -> Self:
        """Reads a `network.toml` of up to 1 MiB."""
        with Path(path).open("rb") as file:
            contents = file.read(_MAX_FILE_BYTES + 1)
        if len(contents) > _MAX_FILE_BYTES:
            raise FormatError(f"network file {path} exceeds the limit of {_MAX_FILE_BYTES} bytes")
        with report_malformed(f"network file {path}"):
            description = tomllib.loads(contents.decode("utf-8-sig"))
        return cls(description)

    def format_address(self, public_key: bytes) -> str:
        groups = convertbits(_ED25519_SCHEME + check_bytes("public_key", public_key, 32), 8, 5)
        assert groups is not None
        prefix = bech32_hrp_expand(self.address_prefix)
        checksum = bech32_polymod(prefix + groups + [0] * _CHECKSUM_LENGTH) ^ _BECH32M_CONSTANT
        groups += [checksum >> 5 * index & 31 for index in reversed(range(_CHECKSUM_LENGTH))]
        return self.address_prefix + "1" + "".join(CHARSET[group] for group in groups)

    def parse_address(self, text: str) -> bytes:
        """Returns the public key of an address in lowercase or, as QR codes have it, uppercase."""
        if not isinstance(text, str):
            raise FormatError(f"address is of type {type(text).__name__}, expected bech32m text")
        is_uppercase = text.isascii() and text.isupper()
        match = _ADDRESS_PATTERN.fullmatch(text.lower() if is_uppercase else text)
        prefix, characters = match.groups() if match else ("", "")
        groups = [CHARSET.index(character) for character in characters]
        if bech32_polymod(bech32_hrp_expand(prefix) + groups) != _BECH32M_CONSTANT:
            raise FormatError(f"address {text!r} has an invalid character or checksum")
        if prefix != self.address_prefix:
            raise FormatError(f"address {text!r} lacks the prefix {self.address_prefix!r}")
        payload = bytes(convertbits(groups[:-_CHECKSUM_LENGTH], 5, 8, pad=False) or [])
        if len(payload) != 33 or not payload.startswith(_ED25519_SCHEME):
            raise FormatError(f"address {text!r} has another scheme tag or length than Ed25519")
        return payload[1:]

    def verify_statement(
        self, domain: Domain, context: bytes, signer: int, body: bytes, signature: bytes
    ) -> bool:
        """Returns whether the validator at index `signer` has signed `body` in `context`."""
        if not 0 <= signer < len(self.validator_keys):
            return False
        digest = compute_hash(domain, self.committee_id, context, bytes([signer]), body)
        return verify_signature(self.validator_keys[signer], digest, signature)


def _parse_gateway_identity(gateway: Any) -> bytes:
    # The body of `/v1/network` has only URLs.
    if "endpoint" not in gateway:
        return str(gateway["http_url"]).encode()
    return bytes.fromhex(gateway["public_key"]) + str(gateway["endpoint"]).encode()


def _parse_validator_keys(validators: Any) -> list[bytes]:
    check_integer("validator count", len(validators), _MIN_VALIDATORS, MAX_VALIDATORS)
    keys = [bytes.fromhex(validator["public_key"]) for validator in validators]
    for index, key in enumerate(keys):
        if len(key) != 32 or key in keys[:index] or not is_valid_public_key(key):
            raise FormatError(f"validators[{index}].public_key is invalid or repeated")
    return keys
