"""Ed25519 keys."""

import inspect
import secrets
from typing import Protocol, Self

from ._core import evaluate_function
from .errors import FormatError


class Signer(Protocol):
    """A key outside the process, such as in an HSM. The wallet calls it on a worker thread."""

    public_key: bytes

    def sign_digest(self, digest: bytes) -> bytes:
        """Returns the RFC 8032 signature of the 32-byte message `digest`."""


class AsyncSigner(Protocol):
    """A `Signer` that an `AsyncWallet` calls on the event loop that opened it."""

    public_key: bytes

    async def sign_digest(self, digest: bytes) -> bytes:
        """Returns the RFC 8032 signature of the 32-byte message `digest`."""


def check_signer(key: Signer) -> Signer:
    """A blocking call has no event loop on which it could run an `AsyncSigner`."""
    if inspect.iscoroutinefunction(key.sign_digest):
        raise FormatError("key.sign_digest is asynchronous, which only AsyncWallet supports")
    return key


class SigningKey:
    """An account's Ed25519 key. Its 32-byte `seed` is the secret to store and back up."""

    def __init__(self, seed: bytes) -> None:
        self.public_key: bytes = evaluate_function("derive_public_key", seed=seed)
        self.seed = seed

    @classmethod
    def generate(cls) -> Self:
        """Returns a key from the operating system's random source."""
        return cls(secrets.token_bytes(32))

    def sign_digest(self, digest: bytes) -> bytes:
        return evaluate_function("sign_digest", seed=self.seed, digest=digest)
