"""The members of the latest epoch that a validator has proven. Only their claims count."""

import struct
import threading

from ._encoding import hash_value
from .errors import FormatError, ProofError
from .header import HEADER_BYTES, CertifiedHeader, Header
from .network import Network, get_fault_count

MAX_MEMBER_IDS = 512
_LANE_COUNT_OFFSET = HEADER_BYTES + 48
# A configuration up to its first member. Only the epoch and the member count are read.
_CONFIGURATION_PREFIX = struct.Struct("<36xQ87xI")
# A member's id and the length of its name.
_MEMBER_PREFIX = struct.Struct("<HI")
# Its two keys, its lane's weight, and whether a rate cap follows.
_MEMBER_SUFFIX = struct.Struct("<66x?")
_RATE_CAP_BYTES = 4


class Membership:
    """Shared by all of a client's requests."""

    def __init__(self, network: Network) -> None:
        self.network = network
        self.epoch = 0
        self._members = frozenset(range(network.validator_count))
        self._lock = threading.Lock()

    def count_missing_claims(self, claimants: set[int]) -> int:
        """Returns how many members must join `claimants` before they include an honest one."""
        members = self._members
        return max(0, get_fault_count(len(members)) + 1 - len(claimants & members))

    def apply_handover(self, handover: bytes, min_epoch: int) -> None:
        """Raises `FormatError` or `ProofError` unless `handover` proves at least `min_epoch`."""
        lanes_offset = _LANE_COUNT_OFFSET + 4
        lane_count = int.from_bytes(handover[_LANE_COUNT_OFFSET:lanes_offset], "little")
        configuration = handover[lanes_offset + 8 * lane_count :]
        if not configuration:
            raise FormatError(f"the validator has no handover into its epoch {min_epoch}")
        header = Header.decode(handover[:HEADER_BYTES])
        if header.proposal != hash_value("morrow/v1/configuration", configuration):
            raise ProofError("the handover's header does not name its configuration")
        CertifiedHeader(header, handover[HEADER_BYTES:_LANE_COUNT_OFFSET]).verify(self.network)
        epoch, members = _decode_members(configuration)
        if epoch < min_epoch:
            raise ProofError(f"the handover starts epoch {epoch}, expected at least {min_epoch}")
        with self._lock:
            if epoch > self.epoch:
                self._members, self.epoch = members, epoch


def _decode_members(configuration: bytes) -> tuple[int, frozenset[int]]:
    """Returns the epoch and the member ids of a certified, and so well-formed, configuration."""
    epoch, member_count = _CONFIGURATION_PREFIX.unpack_from(configuration)
    members, offset = set[int](), _CONFIGURATION_PREFIX.size
    for _ in range(member_count):
        member_id, name_length = _MEMBER_PREFIX.unpack_from(configuration, offset)
        offset += _MEMBER_PREFIX.size + name_length
        (has_rate_cap,) = _MEMBER_SUFFIX.unpack_from(configuration, offset)
        offset += _MEMBER_SUFFIX.size + has_rate_cap * _RATE_CAP_BYTES
        members.add(member_id)
    return epoch, frozenset(members)
