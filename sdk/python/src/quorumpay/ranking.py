"""Rendezvous hashing, which gives an account the same order of gateways in every client."""

import hashlib

from .codec import MAX_U64


def compute_gateway_score(identity: bytes, public_key: bytes) -> int:
    """The account of `public_key` prefers the gateway with the highest score."""
    seed = int.from_bytes(hashlib.sha256(identity).digest()[:8], "little")
    score = seed ^ int.from_bytes(public_key[:8], "little")
    # The finalizer of SplitMix64.
    score = (score ^ score >> 30) * 0xBF58476D1CE4E5B9 & MAX_U64
    score = (score ^ score >> 27) * 0x94D049BB133111EB & MAX_U64
    return score ^ score >> 31
