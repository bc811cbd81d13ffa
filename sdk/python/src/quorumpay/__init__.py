"""A QuorumPay wallet that pays exactly once, and offline verification of payments."""

from .access import build_transfer_proof, sign_query
from .amount import format_amount, parse_amount
from .certificate import (
    Certificate,
    PaymentCertificate,
    VerifiedPayment,
    decode_certificate_file,
    verify_payment,
)
from .client import Client, SupersededError
from .crypto import SigningKey
from .errors import FormatError, GatewayError, QuorumPayError, VerificationError, WalletError
from .gateway import Account, SlotReport
from .network import Network
from .state import Payment, Receipt
from .store import SqliteStore, Store
from .transfer import Output, SignedTransfer, Transfer
from .wallet import Progress, Wallet

__all__ = [
    "Account",
    "Certificate",
    "Client",
    "FormatError",
    "GatewayError",
    "Network",
    "Output",
    "Payment",
    "PaymentCertificate",
    "Progress",
    "QuorumPayError",
    "Receipt",
    "SignedTransfer",
    "SigningKey",
    "SlotReport",
    "SqliteStore",
    "Store",
    "SupersededError",
    "Transfer",
    "VerificationError",
    "VerifiedPayment",
    "Wallet",
    "WalletError",
    "build_transfer_proof",
    "decode_certificate_file",
    "format_amount",
    "parse_amount",
    "sign_query",
    "verify_payment",
]
