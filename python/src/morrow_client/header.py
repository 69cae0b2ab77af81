"""Log headers and their durability certificates."""

import struct
from dataclasses import dataclass, fields
from typing import Self

from . import _bls
from ._encoding import Record, check_bytes, check_integer, encode_integer, hash_value
from .errors import ProofError, UnknownKeyError
from .network import Network
from .trust import VIEW_BITS, SegmentBound

_LAYOUT = struct.Struct("<QQQ32s32sQIQ32s32s")
HEADER_BYTES = _LAYOUT.size
_INTEGER_BITS = {
    "height": 64,
    "view": 64,
    "timestamp_ms": 64,
    "first_sequence": 64,
    "transfer_count": 32,
    "transfer_bytes": 64,
}
_DIGEST_NAMES = ("proposal", "previous", "transfers_root", "lanes_digest")
_STORED_VOTE_TAG = b"\x05"


@dataclass(frozen=True, slots=True)
class Header:
    """One block's position in the log, and the Merkle root of its transfers."""

    height: int
    view: int
    timestamp_ms: int
    proposal: bytes
    previous: bytes
    first_sequence: int
    transfer_count: int
    transfer_bytes: int
    transfers_root: bytes
    lanes_digest: bytes

    def __post_init__(self) -> None:
        for name, bit_count in _INTEGER_BITS.items():
            check_integer(name, getattr(self, name), bit_count)
        for name in _DIGEST_NAMES:
            check_bytes(name, getattr(self, name), 32)

    @classmethod
    def decode(cls, data: bytes) -> Self:
        """Reads the canonical encoding."""
        return cls(*_LAYOUT.unpack(check_bytes("header", data, HEADER_BYTES)))

    @property
    def epoch(self) -> int:
        """The block's epoch. A handover has the epoch that it starts."""
        return self.view >> VIEW_BITS

    def encode(self) -> bytes:
        """Returns the canonical encoding."""
        return _LAYOUT.pack(*(getattr(self, name) for name in HEADER_FIELD_NAMES))

    def compute_digest(self) -> bytes:
        """Returns the digest that the certificate and the next header name."""
        return hash_value("morrow/v1/log-header", self.encode())

    def get_signed_bytes(self, network: Network) -> bytes:
        """Returns the message that the durability certificate signs."""
        subject = _STORED_VOTE_TAG + encode_integer(self.height, 8) + self.compute_digest()
        generation = network.trust.get_row(self.height).generation
        return network.get_domain("morrow/v1/vote", generation) + subject

    def to_bound(self) -> SegmentBound:
        """Returns the fields that rise along a log."""
        return SegmentBound(self.height, self.view, self.timestamp_ms)

    def to_dict(self) -> dict[str, int | str]:
        """Returns the JSON form."""
        values = ((name, getattr(self, name)) for name in HEADER_FIELD_NAMES)
        return {name: value.hex() if name in _DIGEST_NAMES else value for name, value in values}


HEADER_FIELD_NAMES = tuple(field.name for field in fields(Header))


@dataclass(frozen=True, slots=True)
class CertifiedHeader:
    """A header with the threshold signature of a quorum that has stored its block."""

    header: Header
    certificate: bytes

    @classmethod
    def from_record(cls, parent: Record) -> Self:
        """Reads the fields `header` and `certificate` of a JSON object."""
        record = parent.get_record("header", " ".join(HEADER_FIELD_NAMES))
        header = Header(
            height=record.get_integer("height", 64),
            view=record.get_integer("view", 64),
            timestamp_ms=record.get_integer("timestamp_ms", 64),
            proposal=record.get_bytes("proposal", 32),
            previous=record.get_bytes("previous", 32),
            first_sequence=record.get_integer("first_sequence", 64),
            transfer_count=record.get_integer("transfer_count", 32),
            transfer_bytes=record.get_integer("transfer_bytes", 64),
            transfers_root=record.get_bytes("transfers_root", 32),
            lanes_digest=record.get_bytes("lanes_digest", 32),
        )
        return cls(header, parent.get_bytes("certificate", 48))

    def __post_init__(self) -> None:
        check_bytes("certificate", self.certificate, 48)

    def verify(self, network: Network) -> None:
        """Raises `ProofError` unless the generation and the key of its height have certified it."""
        header, trust = self.header, network.trust
        row, message = trust.get_row(header.height), header.get_signed_bytes(network)
        if not _bls.verify_signature(row.group_key, message, self.certificate):
            problem = f"the certificate of height {header.height} is not valid"
            if row == trust.rows[-1] and header.epoch > trust.epoch:
                raise UnknownKeyError(
                    f"{problem} under the known group keys, and its epoch {header.epoch} may have "
                    "a newer key; run `morrow genesis update`"
                )
            raise ProofError(f"{problem} for this network")
        if trust.excludes_block(header.to_bound(), header.proposal):
            raise ProofError(
                f"a later generation or key excludes block {header.height} from the log"
            )
        # A handover has the first view of its epoch, but the key of the previous one.
        if header.view > header.epoch << VIEW_BITS:
            trust.record_epoch(row, header.epoch)
        network.verified_time.record_timestamp(header.timestamp_ms)
