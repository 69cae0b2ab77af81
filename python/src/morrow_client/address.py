"""The text by which people exchange an account's public key: Bech32m, of BIP 350."""

from ._encoding import check_bytes
from .errors import FormatError

_PREFIX = "morrow"
_ALPHABET = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"
_GENERATORS = (0x3B6A57B2, 0x26508E6D, 0x1EA119FA, 0x3D4233DD, 0x2A1462B3)
_BECH32M_CONSTANT = 0x2BC830A3
_KEY_SYMBOL_COUNT = 52
_CHECKSUM_SYMBOL_COUNT = 6
_PADDING_BIT_COUNT = 4


def format_address(public_key: bytes) -> str:
    """Returns the address of the account with `public_key`."""
    number = int.from_bytes(check_bytes("public_key", public_key, 32)) << _PADDING_BIT_COUNT
    symbols = _split_symbols(number, _KEY_SYMBOL_COUNT)
    symbols += _split_symbols(_compute_checksum(symbols), _CHECKSUM_SYMBOL_COUNT)
    return f"{_PREFIX}1" + "".join(_ALPHABET[symbol] for symbol in symbols)


def parse_address(text: str) -> bytes:
    """Returns the public key of an address, or raises `FormatError` for a mistyped one."""
    number = 0
    for character in text.lower().removeprefix(f"{_PREFIX}1")[:_KEY_SYMBOL_COUNT]:
        number = number << 5 | max(_ALPHABET.find(character), 0)
    public_key = (number >> _PADDING_BIT_COUNT).to_bytes(32)
    expected = format_address(public_key)
    if text not in (expected, expected.upper()):
        raise FormatError(f"address {text!r} has a wrong prefix, length or checksum")
    return public_key


def _split_symbols(number: int, symbol_count: int) -> list[int]:
    return [number >> 5 * index & 31 for index in reversed(range(symbol_count))]


def _compute_checksum(symbols: list[int]) -> int:
    prefix, remainder = _PREFIX.encode(), 1
    prefix_symbols = [*(byte >> 5 for byte in prefix), 0, *(byte & 31 for byte in prefix)]
    for symbol in prefix_symbols + symbols + [0] * _CHECKSUM_SYMBOL_COUNT:
        high_bits, low_bits = divmod(remainder, 1 << 25)
        remainder = low_bits << 5 | symbol
        for index, generator in enumerate(_GENERATORS):
            remainder ^= generator * (high_bits >> index & 1)
    return remainder ^ _BECH32M_CONSTANT
