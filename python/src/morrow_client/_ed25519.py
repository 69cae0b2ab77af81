"""Ed25519 under the ZIP-215 rules, with small-order keys refused.

A stricter library would confirm a hostile `invalid` for a transfer that validators can order.
"""

import ed25519_zebra  # type: ignore[import-untyped]

_FIELD_PRIME = 2**255 - 19
_ORDER_8_Y = 0x05FC536D880238B13933C6D305ACDFD5F098EFF289F4C345B027B2C28F95E826
_SMALL_ORDER_Y = {0, 1, _FIELD_PRIME - 1, _ORDER_8_Y, _FIELD_PRIME - _ORDER_8_Y}


def derive_public_key(seed: bytes) -> bytes:
    return bytes(ed25519_zebra.ed_from_seed(seed)[1])


def sign_message(seed: bytes, message: bytes) -> bytes:
    return bytes(ed25519_zebra.ed_sign(seed, message))


def verify_signature(public_key: bytes, message: bytes, signature: bytes) -> bool:
    y = int.from_bytes(public_key, "little") % 2**255 % _FIELD_PRIME
    return y not in _SMALL_ORDER_Y and bool(ed25519_zebra.ed_verify(signature, message, public_key))
