"""Ed25519 verification by the rules of ZIP 215.

libsodium accepts a subset of the valid signatures, which includes every honestly made one. It
refuses non-canonical and small-order points, and omits the cofactor, so a dishonest validator could
cast a vote that the network counts and libsodium refuses. What it refuses is therefore decided by
the arithmetic here, which handles only public values and need not run in constant time.
"""

import hashlib

from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

# Extended coordinates (X, Y, Z, T), with x = X / Z, y = Y / Z and xy = T / Z.
_Point = tuple[int, int, int, int]

_PRIME = 2**255 - 19
_GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
_D = -121665 * pow(121666, -1, _PRIME) % _PRIME
_SQRT_MINUS_ONE = pow(2, (_PRIME - 1) // 4, _PRIME)
_BASE_X = 15112221349535400772501151409588531511454012693041857206046113283949847762202
_BASE_Y = 4 * pow(5, -1, _PRIME) % _PRIME
_NEGATED_BASE: _Point = (-_BASE_X, _BASE_Y, 1, -_BASE_X * _BASE_Y)
_COFACTOR = 8


def verify_signature(public_key: bytes, digest: bytes, signature: bytes) -> bool:
    """Returns whether the 64-byte `signature` of `digest` is valid for the 32-byte `public_key`."""
    try:
        VerifyKey(public_key).verify(digest, signature)
    except BadSignatureError:
        return _check_cofactored_equation(public_key, digest, signature)
    return True


def is_valid_public_key(public_key: bytes) -> bool:
    """Returns whether the key is a point that is not of small order, for which anyone can sign."""
    point = _decode_point(public_key)
    return point is not None and not _has_small_order(point)


def _check_cofactored_equation(public_key: bytes, digest: bytes, signature: bytes) -> bool:
    key, commitment = _decode_point(public_key), _decode_point(signature[:32])
    response = int.from_bytes(signature[32:], "little")
    if key is None or commitment is None or response >= _GROUP_ORDER:
        return False
    challenge_hash = hashlib.sha512(signature[:32] + public_key + digest).digest()
    challenge = int.from_bytes(challenge_hash, "little") % _GROUP_ORDER
    products = _multiply_point(key, challenge), _multiply_point(_NEGATED_BASE, response)
    return _has_small_order(_add_points(commitment, _add_points(*products)))


def _decode_point(encoding: bytes) -> _Point | None:
    sign, y = divmod(int.from_bytes(encoding, "little"), 2**255)
    x_squared = (y * y - 1) * pow(_D * y * y + 1, -1, _PRIME) % _PRIME
    root = pow(x_squared, (_PRIME + 3) // 8, _PRIME)
    for x in (root, root * _SQRT_MINUS_ONE % _PRIME):
        if x * x % _PRIME == x_squared:
            signed_x = x if x & 1 == sign else -x
            return (signed_x, y, 1, signed_x * y)
    return None


def _add_points(left: _Point, right: _Point) -> _Point:
    """The complete addition law, with the variable names of RFC 8032, section 5.1.4."""
    (x1, y1, z1, t1), (x2, y2, z2, t2) = left, right
    a, b = (y1 - x1) * (y2 - x2), (y1 + x1) * (y2 + x2)
    c, d = 2 * _D * t1 * t2, 2 * z1 * z2
    e, f, g, h = ((b - a) % _PRIME, (d - c) % _PRIME, (d + c) % _PRIME, (b + a) % _PRIME)
    return (e * f % _PRIME, g * h % _PRIME, f * g % _PRIME, e * h % _PRIME)


def _multiply_point(point: _Point, scalar: int) -> _Point:
    product: _Point = (0, 1, 1, 0)
    for bit in f"{scalar:b}":
        product = _add_points(product, product)
        if bit == "1":
            product = _add_points(product, point)
    return product


def _has_small_order(point: _Point) -> bool:
    x, y, z, _ = _multiply_point(point, _COFACTOR)
    return x == 0 and y == z
