"""BLS12-381 signatures in G1, checked with arkworks. Validators use another library, blst."""

from functools import lru_cache
from typing import TypeVar

from py_arkworks_bls12381 import GT, G1Point, G2Point

CIPHERSUITE = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_"

_Point = TypeVar("_Point", G1Point, G2Point)


def _decode_point(group: type[_Point], data: bytes) -> _Point | None:
    """Accepts only the canonical encoding of a subgroup point other than the identity."""
    try:
        point = group.from_compressed_bytes(data)
    except ValueError:
        return None
    return point if point != group.identity() and point.to_compressed_bytes() == data else None


@lru_cache(maxsize=16)
def _decode_key(group_key: bytes) -> G2Point | None:
    return _decode_point(G2Point, group_key)


# The receipts of one block share a certificate.
@lru_cache(maxsize=256)
def verify_signature(group_key: bytes, message: bytes, signature: bytes) -> bool:
    key, point = _decode_key(group_key), _decode_point(G1Point, signature)
    if key is None or point is None:
        return False
    return GT.pairing_check([-point, G1Point.hash_to_curve(message, CIPHERSUITE)], [G2Point(), key])
