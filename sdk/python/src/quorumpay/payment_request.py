"""Payment requests, as `quorumpay:` URIs."""

from datetime import datetime

from ._core import check_amount
from ._session import Payment, convert_expiry, restore_expiry
from .errors import FormatError
from .network import Network


def format_payment_request(
    network: Network,
    *,
    recipient: str,
    amount: int,
    reference: str,
    expires_at: datetime | None = None,
) -> str:
    """Returns the URI that requests `amount` base units, with `reference` as the memo."""
    return network._evaluate_function(
        "format_payment_request",
        recipient=recipient,
        amount=check_amount(amount),
        reference=reference,
        expires_at_ms=convert_expiry(expires_at),
    )


def parse_payment_request(network: Network, uri: str) -> Payment:
    """Returns the payment for `Wallet.pay`. Its key depends on the recipient and the reference."""
    if not isinstance(uri, str):
        raise FormatError(f"uri is of type {type(uri).__name__}, expected str")
    return Payment(**restore_expiry(network._evaluate_function("parse_payment_request", uri=uri)))
