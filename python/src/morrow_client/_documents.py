"""Decodes handovers, generations and lane indexes, as `docs/reference/formats.md` defines them."""

import struct
from collections.abc import Mapping, Sequence, Set
from dataclasses import dataclass

from ._encoding import hash_value
from .errors import FormatError, ProofError
from .header import HEADER_BYTES, CertifiedHeader, Header
from .network import Network, Parameters, get_fault_count

_DATA_BUDGET_FORMAT_VERSION = 2
_KEY_RECORD_FORMAT_VERSION = 3
_GENERATION_FORMAT_VERSION = 1
_KEPT_SEGMENT_BYTES = 48
_MEMBER_REPORT_BYTES = 58
_MAX_LINK_COUNT = 256
# A lane index holds its epoch above this many bits.
_LANE_INDEX_BITS = 52
# The words of the clock state that precede its triples.
_CLOCK_PREFIX_WORD_COUNT = 8


@dataclass(frozen=True)
class Configuration:
    epoch: int
    parameters: Parameters
    next_member_id: int
    # Both by member id.
    identities: Mapping[int, bytes]
    admin_keys: Mapping[int, bytes]
    quorum: int
    # The client needs none of these for epoch 0.
    digest: bytes = b""
    group_key: bytes = b""
    format_version: int = 1

    @property
    def honest_threshold(self) -> int:
        return get_fault_count(len(self.identities)) + 1

    def has_departed(self, member_id: int) -> bool:
        return member_id < self.next_member_id and member_id not in self.identities

    def count_members(self, identities: Set[bytes]) -> int:
        return sum(identity in identities for identity in self.identities.values())

    def count_missing_claims(self, identities: Set[bytes]) -> int:
        """Returns how many members must join `identities` before they include an honest one."""
        return max(0, self.honest_threshold - self.count_members(identities))


@dataclass(frozen=True)
class KeyLink:
    """A handover's header, which names `group_key`. Its certificate is unverified."""

    certified: CertifiedHeader
    group_key: bytes


@dataclass(frozen=True)
class Handover:
    configuration: Configuration
    # The earlier links, and last the handover's own.
    links: Sequence[KeyLink]


@dataclass(frozen=True)
class Generation:
    id: bytes
    network_id: bytes
    kept_height: int
    min_timestamp_ms: int
    kept_handover: Handover | None
    # Unverified signatures, by member id.
    approvals: Mapping[int, bytes]


class _Reader:
    def __init__(self, name: str, data: bytes) -> None:
        self.name, self.data, self.offset = name, data, 0

    def read_bytes(self, length: int) -> bytes:
        self.offset += length
        if self.offset > len(self.data):
            raise FormatError(f"the {self.name} ends early, after {len(self.data)} bytes")
        return self.data[self.offset - length : self.offset]

    def read_integer(self, length: int) -> int:
        return int.from_bytes(self.read_bytes(length), "little")

    def read_list(self, item_length: int) -> bytes:
        return self.read_bytes(self.read_integer(4) * item_length)

    def read_version(self, max_version: int) -> int:
        if not 1 <= (version := self.read_integer(4)) <= max_version:
            raise FormatError(f"the {self.name} has format {version}, expected 1 to {max_version}")
        return version

    def read_certified(self) -> CertifiedHeader:
        return CertifiedHeader(Header.decode(self.read_bytes(HEADER_BYTES)), self.read_bytes(48))

    def check_end(self) -> None:
        if self.offset != len(self.data):
            raise FormatError(f"the {self.name} has bytes after offset {self.offset}")


def decode_configuration(data: bytes) -> Configuration:
    return _read_configuration(_Reader("configuration", data))


def decode_handover(data: bytes) -> Handover:
    handover = _read_handover(reader := _Reader("handover", data))
    reader.check_end()
    return handover


def decode_generation(data: bytes) -> Generation:
    reader, kept_height = _Reader("generation", data), 0
    reader.read_version(_GENERATION_FORMAT_VERSION)
    network_id, _parent = reader.read_bytes(32), reader.read_bytes(32)
    if reader.read_integer(1):
        kept_height = reader.read_certified().header.height
        reader.read_list(8)
    min_timestamp_ms = reader.read_integer(8)
    reader.read_list(_KEPT_SEGMENT_BYTES)
    reader.read_list(32)
    reader.read_list(_MEMBER_REPORT_BYTES)
    handover = _read_handover(reader) if reader.read_integer(1) else None
    _read_configuration(reader)
    generation_id = hash_value("morrow/v1/generation", data[: reader.offset])
    approvals = {
        reader.read_integer(2): reader.read_bytes(64) for _ in range(reader.read_integer(4))
    }
    reader.check_end()
    return Generation(generation_id, network_id, kept_height, min_timestamp_ms, handover, approvals)


def hash_lane_indexes(lane_indexes: Sequence[int]) -> bytes:
    count = len(lane_indexes)
    return hash_value("morrow/v1/lane-indexes", struct.pack(f"<I{count}Q", count, *lane_indexes))


def lists_recovery(network: Network, header: Header, lane_indexes: Sequence[int]) -> bool:
    """Returns whether the block follows a recovery by a release before 0.5.0."""
    return 0 in _read_clock_triples(network, header, lane_indexes)[:-2:3]


def get_last_early_ms(network: Network, header: Header, lane_indexes: Sequence[int]) -> int:
    """Returns the latest creation time of an id that was ordered while block time lagged, or 0."""
    words = _read_clock_triples(network, header, lane_indexes)
    ranges = zip(words[::3], words[2::3], strict=False)
    return max((created_ms for first_height, created_ms in ranges if first_height), default=0)


def _read_clock_triples(network: Network, header: Header, lane_indexes: Sequence[int]) -> list[int]:
    """Raises `ProofError` unless `header` names `lane_indexes`."""
    if hash_lane_indexes(lane_indexes) != header.lanes_digest:
        raise ProofError(f"the lane indexes of height {header.height} do not match lanes_digest")
    if lane_indexes and lane_indexes[0] >> _LANE_INDEX_BITS:
        # Without a clock state, the last word is a lane's index, which is beyond the list.
        words = list(lane_indexes)[lane_indexes[-1] : -1]
    else:
        words = list(lane_indexes)[network.validator_count :]
    return words[_CLOCK_PREFIX_WORD_COUNT:]


def _read_configuration(reader: _Reader) -> Configuration:
    start, version = reader.offset, reader.read_version(_KEY_RECORD_FORMAT_VERSION)
    _network_id, epoch = reader.read_bytes(32), reader.read_integer(8)
    # The parent, the activation time and the protocol version.
    reader.read_bytes(44)
    parameters = Parameters(*(reader.read_integer(8) for _ in range(5)))
    _replaces_shares, next_member_id = reader.read_integer(1), reader.read_integer(2)
    identities, admin_keys = dict[int, bytes](), dict[int, bytes]()
    for _ in range(reader.read_integer(4)):
        member_id, _name = reader.read_integer(2), reader.read_list(1)
        identities[member_id], admin_keys[member_id] = reader.read_bytes(32), reader.read_bytes(32)
        _weight, has_rate_cap = reader.read_integer(2), reader.read_integer(1)
        reader.read_bytes(4 if has_rate_cap else 0)
    reader.read_bytes(8 if version >= _DATA_BUDGET_FORMAT_VERSION else 0)
    key_epoch = None
    if version >= _KEY_RECORD_FORMAT_VERSION:
        key_epoch, _quorum = reader.read_integer(8), reader.read_integer(2)
        _cards = reader.read_list(96)
    polynomial, _public_shares = reader.read_list(96), reader.read_list(48)
    group_key, quorum = polynomial[:96], len(polynomial) // 96
    digest = hash_value("morrow/v1/configuration", reader.data[start : reader.offset])
    if key_epoch == epoch:
        digest = hash_value("morrow/v1/key-link", digest + group_key)
    return Configuration(
        epoch,
        parameters,
        next_member_id,
        identities,
        admin_keys,
        quorum,
        digest,
        group_key,
        version,
    )


def _read_handover(reader: _Reader) -> Handover:
    certified, _lane_indexes = reader.read_certified(), reader.read_list(8)
    configuration, links = _read_configuration(reader), list[KeyLink]()
    if configuration.format_version >= _KEY_RECORD_FORMAT_VERSION:
        if (count := reader.read_integer(4)) > _MAX_LINK_COUNT:
            raise FormatError(f"the handover has {count} links, above {_MAX_LINK_COUNT}")
        for _ in range(count):
            earlier, preimage = reader.read_certified(), reader.read_bytes(32 + 96)
            # No certificate covers the list, so its sender can add a later or a repeated link.
            height = earlier.header.height
            if height < certified.header.height and not (
                links and links[-1].certified.header.height == height
            ):
                digest = hash_value("morrow/v1/key-link", preimage)
                links.append(_create_link(earlier, digest, preimage[32:]))
    links.append(_create_link(certified, configuration.digest, configuration.group_key))
    return Handover(configuration, links)


def _create_link(certified: CertifiedHeader, digest: bytes, group_key: bytes) -> KeyLink:
    if certified.header.proposal != digest:
        raise ProofError("the handover's header does not name its configuration")
    return KeyLink(certified, group_key)
