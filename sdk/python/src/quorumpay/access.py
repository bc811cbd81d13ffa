"""Values of the `Authorization` header, which open private data at gateways and indexers."""

import time

from ._core import evaluate_function
from .crypto import SigningKey
from .network import Network
from .transfer import SignedTransfer


def sign_query(
    network: Network, key: SigningKey, *, sequence: int | None = None, expires_at: int | None = None
) -> str:
    """Returns the value that opens the account's history, or with `sequence`, that slot alone.

    Whoever holds it can use it until the Unix time `expires_at`: by default, for 30 minutes.
    """
    return network._evaluate_function(
        "sign_query", seed=key.seed, sequence=sequence, expires_at=expires_at, now=int(time.time())
    )


def build_transfer_proof(signed: SignedTransfer) -> str:
    """Returns the value that opens the slot of `signed` at an indexer. It needs no key."""
    return evaluate_function("build_transfer_proof", signed=signed)
