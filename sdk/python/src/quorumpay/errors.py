"""The package's exceptions."""

from typing import Any, Literal

WalletErrorCode = Literal[
    "account_locked",
    "already_signed",
    "blocked",
    "cancelled",
    "corrupt_store",
    "expired",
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
    "refund_exceeded",
    "restore_unconfirmed",
    "signer_failed",
    "stopped",
    "timeout",
    "unavailable",
    "wrong_store",
]

# A message can quote a file or a server. Its own text fits in this length.
_MAX_MESSAGE_LENGTH = 1024


class QuorumPayError(Exception):
    """The base class of the package's exceptions."""

    def __init__(self, message: str = "") -> None:
        if len(message) > _MAX_MESSAGE_LENGTH:
            half = _MAX_MESSAGE_LENGTH // 2
            message = f"{message[:half]}[truncated]{message[-half:]}"
        super().__init__("".join(c if c.isprintable() else ascii(c)[1:-1] for c in message))

    def __reduce__(self) -> tuple[Any, ...]:
        """Skips `__init__`, whose parameters differ from `args` in subclasses."""
        return Exception.__new__, (type(self), *self.args), vars(self)


class FormatError(QuorumPayError, ValueError):
    """Text, bytes or a value that violates a rule of the format."""


class VerificationError(QuorumPayError):
    """Well-formed evidence that does not prove what it claims."""


class GatewayError(QuorumPayError):
    """A request without a result. A transfer that it carried stays valid and may become final.

    `code` is the code of the gateway's problem document, or the client's own, such as `unreachable`
    or `invalid_reply`.
    """

    def __init__(self, code: str, detail: str) -> None:
        super().__init__(f"{code}: {detail}")
        self.code = code


class WalletError(QuorumPayError):
    """A failed wallet operation. `code` names the cause.

    If a payment has `expired` after it was signed, `proof` is the certificate file that closes its
    sequence without it.
    """

    def __init__(self, code: WalletErrorCode, detail: str, proof: bytes | None = None) -> None:
        super().__init__(f"{code}: {detail}")
        self.code, self.proof = code, proof
