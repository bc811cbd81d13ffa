"""The canonical binary encoding. Each value has exactly one."""

from collections.abc import Callable, Sequence
from typing import TypeVar

from .errors import FormatError

MAX_U64 = 2**64 - 1
MAX_LIST_LENGTH = 4096

T = TypeVar("T")


def check_integer(name: str, value: object, minimum: int, maximum: int) -> int:
    """Returns `value` if it is an `int` within the bounds. A float or a bool is refused."""
    if type(value) is not int or not minimum <= value <= maximum:
        raise FormatError(f"{name} is {value!r}, expected an integer from {minimum} to {maximum}")
    return value


def check_bytes(name: str, value: object, length: int) -> bytes:
    """Returns `value` if it is `bytes` of exactly `length`."""
    if not isinstance(value, bytes) or len(value) != length:
        raise FormatError(f"{name} is not {length} bytes")
    return value


def encode_integer(value: int, byte_count: int) -> bytes:
    return check_integer("value", value, 0, 256**byte_count - 1).to_bytes(byte_count, "little")


def encode_varint(value: int) -> bytes:
    encoding = bytearray()
    while value >= 0x80:
        encoding.append(value & 0x7F | 0x80)
        value >>= 7
    return bytes([*encoding, value])


def encode_list(encoded_items: Sequence[bytes]) -> bytes:
    return encode_integer(len(encoded_items), 4) + b"".join(encoded_items)


def encode_string(text: str) -> bytes:
    return encode_integer(len(text.encode()), 4) + text.encode()


class Reader:
    """A cursor over an encoding."""

    def __init__(self, encoding: bytes) -> None:
        self._encoding = encoding
        self.offset = 0

    def read_bytes(self, length: int) -> bytes:
        if self.offset + length > len(self._encoding):
            raise FormatError(f"encoding ends within the {length} bytes at offset {self.offset}")
        self.offset += length
        return self.get_bytes_since(self.offset - length)

    def get_bytes_since(self, start_offset: int) -> bytes:
        return self._encoding[start_offset : self.offset]

    def read_hash(self) -> bytes:
        return self.read_bytes(32)

    def read_integer(self, byte_count: int) -> int:
        return int.from_bytes(self.read_bytes(byte_count), "little")

    def read_varint(self, maximum: int = MAX_U64) -> int:
        value = 0
        for shift in range(0, 64, 7):
            byte = self.read_integer(1)
            value |= (byte & 0x7F) << shift
            if byte == 0 and shift > 0:
                break
            if byte < 0x80:
                return check_integer("varint", value, 0, maximum)
        raise FormatError(f"varint before offset {self.offset} is padded or too long")

    def read_list(
        self, read_item: Callable[["Reader"], T], max_length: int = MAX_LIST_LENGTH
    ) -> tuple[T, ...]:
        length = check_integer("list length", self.read_integer(4), 0, max_length)
        return tuple(read_item(self) for _ in range(length))


def decode(encoding: bytes, read_value: Callable[[Reader], T]) -> T:
    """Decodes a value that spans all of `encoding`."""
    reader = Reader(encoding)
    value = read_value(reader)
    if reader.offset < len(encoding):
        raise FormatError(f"encoding has {len(encoding) - reader.offset} trailing bytes")
    return value
