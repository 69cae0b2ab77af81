"""An account key in process memory."""

import os
import stat
import time
from pathlib import Path
from typing import Self
from uuid import UUID

from . import _ed25519
from ._encoding import Record, StrPath, check_bytes, read_text_file
from .errors import FormatError, MorrowError
from .network import Network
from .transfer import Transfer, TransferFields, generate_transfer_id, normalize_currency

# An id becomes valid this long before its own time.
_MAX_ID_LEAD_MS = 30_000


class SigningKey:
    """An Ed25519 key. Python cannot erase it from memory; an HSM avoids that."""

    def __init__(self, seed: bytes) -> None:
        """`seed` is the 32-byte secret of RFC 8032."""
        self._seed = check_bytes("seed", seed, 32)
        self.public_key = _ed25519.derive_public_key(seed)
        # The first valid times of the ids that this key signs, and no predecessor or successor.
        self._id_start_times_ms = range(2**64)

    @classmethod
    def generate(cls) -> Self:
        """Draws a key from the operating system."""
        return cls(os.urandom(32))

    @classmethod
    def load(cls, path: StrPath) -> Self:
        """Reads a file from `morrow keygen`, and refuses one that other users can access."""
        mode = stat.S_IMODE(Path(path).stat().st_mode)
        if os.name == "posix" and mode & 0o077:
            raise MorrowError(f"{path} holds a secret but has mode {mode:o}; run `chmod 600` on it")
        record = Record.parse(
            "key file",
            read_text_file(path),
            "public_key secret_key",
            "rotation",
            nested_extension="tag_signatures",
        )
        key = cls(record.get_bytes("secret_key", 32))
        if key.public_key != record.get_bytes("public_key", 32):
            raise FormatError(f"public_key does not match secret_key in {path}")
        if record.has_field("rotation"):
            rotation = record.get_record("rotation", "predecessors", "successor tag_signatures")
            key._id_start_times_ms = _read_cutovers(rotation)
        return key

    def generate_id(self, now_ms: int) -> UUID:
        """Returns a random id that is valid at `now_ms`, and at no time before a past cutover."""
        if 0 < (cutover_ms := self._id_start_times_ms.start) <= now_ms:
            now_ms = max(now_ms, cutover_ms + _MAX_ID_LEAD_MS)
        return generate_transfer_id(now_ms)

    def sign_transfer(
        self,
        network: Network,
        *,
        receiver: bytes,
        amount: int,
        currency: str,
        memo: bytes = b"",
        transfer_id: UUID | None = None,
    ) -> Transfer:
        """Signs a payment from this account. Without `transfer_id`, each call is a new payment."""
        if transfer_id is None:
            # Ids expire by block time, which can be ahead of the local clock.
            now_ms = time.time_ns() // 1_000_000
            transfer_id = self.generate_id(max(network.verified_time.timestamp_ms, now_ms))
        currency = normalize_currency(currency)
        fields = TransferFields(transfer_id, self.public_key, receiver, amount, currency, memo)
        first_ms = max(0, fields.created_ms - _MAX_ID_LEAD_MS)
        if first_ms not in self._id_start_times_ms:
            raise MorrowError(f"id {transfer_id} becomes valid on the other side of the cutover")
        return Transfer(fields, _ed25519.sign_message(self._seed, fields.get_signed_bytes(network)))


def _read_cutovers(rotation: Record) -> range:
    """Returns the times from the predecessors' last cutover up to the key's own."""
    links = rotation.get_records("predecessors", "public_key cutover_ms key_file state_file")
    start_ms = max((link.get_integer("cutover_ms", 64) for link in links), default=0)
    if not rotation.has_field("successor"):
        return range(start_ms, 2**64)
    successor = rotation.get_record("successor", "public_key cutover_ms")
    return range(start_ms, successor.get_integer("cutover_ms", 64))
