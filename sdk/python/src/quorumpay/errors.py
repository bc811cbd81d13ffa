"""The package's exceptions."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Literal

WalletErrorCode = Literal[
    "corrupt_store",
    "in_use",
    "indeterminate",
    "insufficient_funds",
    "invalid_recipient",
    "key_conflict",
    "needs_restore",
    "not_recipient",
    "not_sent",
    "possible_repeat",
    "queue_full",
    "restore_unconfirmed",
    "stopped",
    "timeout",
    "wrong_store",
]


_SHAPE_ERRORS = ArithmeticError, AttributeError, LookupError, RecursionError, TypeError, ValueError
# A message can quote a file or a server. Its own text fits in this length.
_MAX_MESSAGE_LENGTH = 1024


class QuorumPayError(Exception):
    """The base class of the package's exceptions."""

    def __init__(self, message: str = "") -> None:
        if len(message) > _MAX_MESSAGE_LENGTH:
            half = _MAX_MESSAGE_LENGTH // 2
            message = f"{message[:half]}[truncated]{message[-half:]}"
        super().__init__("".join(c if c.isprintable() else ascii(c)[1:-1] for c in message))


class FormatError(QuorumPayError, ValueError):
    """Text, bytes or a value that violates a rule of the format."""


class VerificationError(QuorumPayError):
    """Well-formed evidence that does not prove what it claims."""


class GatewayError(QuorumPayError):
    """A request without a result. A transfer that it carried stays valid and may become final.

    `code` is the code of the gateway's problem document, or the client's own, such as `unreachable`
    or `invalid_reply`.
    """

    def __init__(self, code: str, detail: str, retry_after_s: float = 0) -> None:
        super().__init__(f"{code}: {detail}")
        self.code = code
        self.retry_after_s = retry_after_s


class WalletError(QuorumPayError):
    """A failed wallet operation. `code` names the cause."""

    def __init__(self, code: WalletErrorCode, detail: str) -> None:
        super().__init__(f"{code}: {detail}")
        self.code = code


@contextmanager
def report_malformed(subject: str) -> Iterator[None]:
    """Converts what reading a JSON or TOML value of the wrong shape raises into `FormatError`."""
    try:
        yield
    except _SHAPE_ERRORS as error:
        raise FormatError(f"malformed {subject}: {error!r}") from error
