"""A QuorumPay wallet that pays exactly once, and offline verification of payments."""

from ._session import FailedPayment, Payment, PaymentQuote, Progress, Refund, UnfinishedPayment
from .access import build_transfer_proof, sign_query
from .amount import format_amount, parse_amount
from .async_wallet import AsyncWallet
from .certificate import (
    Certificate,
    PaymentCertificate,
    Receipt,
    VerifiedPayment,
    decode_certificate_file,
    verify_payment,
)
from .client import Account, Client, SlotReport, SupersededError
from .crypto import AsyncSigner, Signer, SigningKey
from .errors import FormatError, GatewayError, QuorumPayError, VerificationError, WalletError
from .network import Network
from .payment_request import format_payment_request, parse_payment_request
from .readers import (
    DailyTotals,
    FeedEvent,
    FinalPayment,
    Reader,
    follow_feed,
    read_daily_totals,
    read_history,
    search_payments,
)
from .store import SqliteStore, Store
from .transfer import Output, SignedTransfer, Transfer
from .wallet import Wallet

__all__ = [
    "Account",
    "AsyncSigner",
    "AsyncWallet",
    "Certificate",
    "Client",
    "DailyTotals",
    "FailedPayment",
    "FeedEvent",
    "FinalPayment",
    "FormatError",
    "GatewayError",
    "Network",
    "Output",
    "Payment",
    "PaymentCertificate",
    "PaymentQuote",
    "Progress",
    "QuorumPayError",
    "Reader",
    "Receipt",
    "Refund",
    "SignedTransfer",
    "Signer",
    "SigningKey",
    "SlotReport",
    "SqliteStore",
    "Store",
    "SupersededError",
    "Transfer",
    "UnfinishedPayment",
    "VerificationError",
    "VerifiedPayment",
    "Wallet",
    "WalletError",
    "build_transfer_proof",
    "decode_certificate_file",
    "follow_feed",
    "format_amount",
    "format_payment_request",
    "parse_amount",
    "parse_payment_request",
    "read_daily_totals",
    "read_history",
    "search_payments",
    "sign_query",
    "verify_payment",
]
