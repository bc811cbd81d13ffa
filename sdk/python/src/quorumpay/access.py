"""Values of the `Authorization` header, which open private data at gateways and indexers."""

import time

from .codec import MAX_U64, check_integer, encode_integer
from .crypto import Domain, SigningKey, compute_hash
from .network import Network
from .transfer import SignedTransfer

# Half of the hour that servers accept, which tolerates the largest clock error in both directions.
_QUERY_LIFETIME_S = 1800
_HISTORY_SCOPE, _SLOT_SCOPE = b"\0", b"\1"
_OUTPUT_COUNT_BITS = 13


def sign_query(
    network: Network, key: SigningKey, *, sequence: int | None = None, expires_at: int | None = None
) -> str:
    """Returns the value that opens the account's history, or with `sequence`, that slot alone.

    Whoever holds it can use it until the Unix time `expires_at`: by default, for 30 minutes.
    """
    scope = _HISTORY_SCOPE
    if sequence is not None:
        scope = _SLOT_SCOPE + encode_integer(check_integer("sequence", sequence, 0, MAX_U64), 8)
    if expires_at is None:
        expires_at = compute_expiry(time.time())
    expiry = encode_integer(check_integer("expires_at", expires_at, 0, MAX_U64), 8)
    digest = compute_hash(Domain.ACCOUNT_QUERY, network.id, key.public_key, scope, expiry)
    return f"QuorumPay {expires_at}.{key.sign_digest(digest).hex()}"


def compute_expiry(unix_time: float) -> int:
    return int(unix_time) + _QUERY_LIFETIME_S


def build_transfer_proof(signed: SignedTransfer) -> str:
    """Returns the value that opens the slot of `signed` at an indexer. It needs no key."""
    header, root = signed.transfer.get_header(), signed.transfer.build_output_tree()[-1][0]
    kind_and_count = encode_integer(header.kind << _OUTPUT_COUNT_BITS | header.output_count, 2)
    return f"QuorumPay-Transfer {(kind_and_count + header.nonce + root + signed.signature).hex()}"
