"""Values of the `Authorization` header, which open private data at gateways and indexers."""

import time

from ._core import evaluate_function
from .crypto import Signer, check_signer
from .network import Network
from .transfer import SignedTransfer


def sign_query(
    network: Network, key: Signer, *, sequence: int | None = None, expires_at: int | None = None
) -> str:
    """Returns the value that opens the account's history, or with `sequence`, that slot alone.

    Whoever holds it can use it until the Unix time `expires_at`: by default, for 30 minutes.
    """
    query = {
        "public_key": key.public_key,
        "sequence": sequence,
        "expires_at": expires_at,
        "now": int(time.time()),
    }
    digest = network._evaluate_function("compute_query_digest", query=query)
    signature = check_signer(key).sign_digest(digest)
    return network._evaluate_function("format_query", query=query, signature=signature)


def build_transfer_proof(signed: SignedTransfer) -> str:
    """Returns the value that opens the slot of `signed` at an indexer. It needs no key."""
    return evaluate_function("build_transfer_proof", signed=signed)
