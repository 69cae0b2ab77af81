"""A transfer and its fixed layout."""

import os
import re
import struct
import time
from dataclasses import dataclass
from typing import Self
from uuid import UUID

from . import _ed25519
from ._encoding import check_bytes, check_integer
from .errors import FormatError
from .network import Network

MAX_MEMO_BYTES = 4096

_SIGNATURE_BYTES = 64
# id, sender, receiver, amount, currency, memo length.
_PREFIX = struct.Struct("<16s32s32sQ3sH")


def generate_transfer_id(created_ms: int | None = None) -> UUID:
    """Returns a random version 7 UUID. `created_ms` is Unix time and defaults to now."""
    if created_ms is None:
        created_ms = time.time_ns() // 1_000_000
    data = bytearray(check_integer("created_ms", created_ms, 48).to_bytes(6) + os.urandom(10))
    data[6] = 0x70 | data[6] & 0x0F
    data[8] = 0x80 | data[8] & 0x3F
    return UUID(bytes=bytes(data))


def check_transfer_id(transfer_id: object) -> UUID:
    if not isinstance(transfer_id, UUID) or transfer_id.version != 7:
        raise FormatError(f"id {transfer_id!r} is not a version 7 UUID")
    return transfer_id


def normalize_currency(text: str) -> str:
    """Converts ASCII only, because the upper case of some other letters is ASCII."""
    return text.upper() if text.isascii() else text


@dataclass(frozen=True, slots=True)
class TransferFields:
    """The contents of a transfer. Transfers with equal contents are the same payment."""

    id: UUID
    sender: bytes
    receiver: bytes
    amount: int
    currency: str
    memo: bytes = b""

    def __post_init__(self) -> None:
        check_transfer_id(self.id)
        check_bytes("sender", self.sender, 32)
        check_bytes("receiver", self.receiver, 32)
        check_integer("amount", self.amount, 64)
        if not re.fullmatch("[A-Z]{3}", self.currency):
            raise FormatError(f"currency {self.currency!r} is not three letters from A to Z")
        check_bytes("memo", self.memo)
        if len(self.memo) > MAX_MEMO_BYTES:
            raise FormatError(
                f"memo has {len(self.memo)} bytes, above the limit of {MAX_MEMO_BYTES}"
            )

    @property
    def created_ms(self) -> int:
        """The creation time in the id, in Unix milliseconds."""
        return self.id.int >> 80

    def encode(self) -> bytes:
        """Returns the bytes of a transfer that precede its signature."""
        values = (self.id.bytes, self.sender, self.receiver, self.amount, self.currency.encode())
        return _PREFIX.pack(*values, len(self.memo)) + self.memo

    def get_signed_bytes(self, network: Network) -> bytes:
        """Returns the message that the sender signs with plain Ed25519, for example in an HSM."""
        return network.get_domain("morrow/v1/transfer") + self.encode()


@dataclass(frozen=True, slots=True)
class Transfer:
    """A well-formed transfer. Its signature may still be invalid."""

    fields: TransferFields
    signature: bytes

    def __post_init__(self) -> None:
        check_bytes("signature", self.signature, _SIGNATURE_BYTES)

    @classmethod
    def decode(cls, data: bytes) -> Self:
        """Parses exactly one transfer, or raises `FormatError`."""
        transfer, end = cls.decode_at(data, 0)
        if end != len(data):
            raise FormatError(f"transfer has {len(data)} bytes, expected {end}")
        return transfer

    @classmethod
    def decode_at(cls, data: bytes, offset: int) -> tuple[Self, int]:
        """Parses the transfer at `offset`, and also returns the offset that follows it."""
        memo_offset = offset + _PREFIX.size
        if len(data) < memo_offset:
            raise FormatError(f"transfer has {len(data) - offset} bytes, too few for its fields")
        id_bytes, sender, receiver, amount, currency, length = _PREFIX.unpack_from(data, offset)
        end = memo_offset + length + _SIGNATURE_BYTES
        if len(data) < end:
            raise FormatError(f"transfer has {len(data) - offset} bytes, expected {end - offset}")
        memo = data[memo_offset : memo_offset + length]
        currency = currency.decode("latin-1")
        fields = TransferFields(UUID(bytes=id_bytes), sender, receiver, amount, currency, memo)
        return cls(fields, data[end - _SIGNATURE_BYTES : end]), end

    def encode(self) -> bytes:
        """Returns the bytes to store before submitting, and to submit again after a crash."""
        return self.fields.encode() + self.signature

    def has_valid_signature(self, network: Network) -> bool:
        """Returns the verdict that every honest validator reaches on the signature."""
        message = self.fields.get_signed_bytes(network)
        return _ed25519.verify_signature(self.fields.sender, message, self.signature)
