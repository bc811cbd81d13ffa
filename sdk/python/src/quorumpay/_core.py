"""Calls into the Rust core, and converts its errors."""

from collections.abc import Callable
from typing import Any, SupportsIndex, TypeVar

from . import _native
from .errors import FormatError, GatewayError, QuorumPayError, VerificationError, WalletError

T = TypeVar("T")


def build_error(error: Any) -> QuorumPayError:
    match error["type"]:
        case "gateway":
            return GatewayError(error["code"], error["detail"])
        case "wallet":
            return WalletError(error["code"], error["detail"])
        case "expired":
            return WalletError("expired", error["detail"], error["proof"])
        case "verification":
            return VerificationError(error["detail"])
    return FormatError(error["detail"])


def call_native(function: Callable[..., T], *arguments: object) -> T:
    try:
        return function(*arguments)
    except _native.NativeError as error:
        raise build_error(error.args[0]) from None


def evaluate_function(name: str, **arguments: object) -> Any:
    return call_native(_native.evaluate_function, {name: arguments})


def check_amount(amount: int) -> int:
    """The core would take `True` for 1."""
    if isinstance(amount, bool) or not isinstance(amount, SupportsIndex):
        raise FormatError(
            f"amount is of type {type(amount).__name__}, expected int, in base units. "
            "parse_amount converts decimal text"
        )
    return amount
