"""The members of the latest epoch that a validator has proven. Only their claims count."""

import struct
import threading
from collections.abc import Mapping, Set
from dataclasses import dataclass

from ._branches import Recoveries, decode_recoveries, excludes_block, is_branch_evicted
from ._encoding import hash_value
from .errors import FormatError, ProofError
from .header import HEADER_BYTES, CertifiedHeader, Header
from .network import Network, Parameters, get_fault_count

MAX_MEMBER_IDS = 512
# A view holds its epoch above this many bits.
_VIEW_BITS = 36
_LANE_COUNT_OFFSET = HEADER_BYTES + 48
# A configuration up to its first member. The epoch, the parameters, the next member id and the
# member count are read.
_CONFIGURATION_PREFIX = struct.Struct("<36xQ44x5QxHI")
# A member's id and the length of its name.
_MEMBER_PREFIX = struct.Struct("<HI")
# Its two keys, its lane's weight, and whether a rate cap follows.
_MEMBER_SUFFIX = struct.Struct("<32s34x?")
_RATE_CAP_BYTES = 4


@dataclass(frozen=True)
class Configuration:
    epoch: int
    parameters: Parameters
    next_member_id: int
    # By member id.
    identities: Mapping[int, bytes]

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


class Membership:
    """Shared by all of a client's requests."""

    def __init__(self, network: Network) -> None:
        self.network = network
        founders = dict(enumerate(network.identities))
        self._genesis = Configuration(0, network.parameters, network.validator_count, founders)
        self.latest = self._genesis
        # Whether a handover has arrived, or a member has contradicted `latest`, since a survey.
        self.needs_survey = False
        # The height of the handover into `latest`, and the recoveries that it certifies.
        self._handover: tuple[int, Recoveries] = (0, ())
        self._recoveries: Recoveries = ()
        self._lock = threading.Lock()

    def is_outdated_by(self, header: Header) -> bool:
        return get_epoch(header) > self.latest.epoch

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
        decoded = _decode_configuration(configuration)
        if (epoch := decoded.epoch) < min_epoch:
            raise ProofError(f"the handover starts epoch {epoch}, expected at least {min_epoch}")
        lane_indexes = struct.unpack_from(f"<{lane_count}Q", handover, lanes_offset)
        position = header.height, decode_recoveries(self.network, header, lane_indexes)
        with self._lock:
            self.needs_survey = True
            if self._is_abandoned(*position):
                raise ProofError(f"a recovery has abandoned the validator's epoch {epoch}")
            if epoch > self.latest.epoch:
                self.latest, self._handover = decoded, position

    def apply_recoveries(self, recoveries: Recoveries) -> bool:
        """Returns whether they have abandoned the latest epoch, which genesis then replaces."""
        with self._lock:
            self._recoveries, self.needs_survey = recoveries, False
            if is_abandoned := self._is_abandoned(*self._handover):
                self.latest, self._handover = self._genesis, (0, ())
            return is_abandoned

    def _is_abandoned(self, height: int, recoveries: Recoveries) -> bool:
        is_excluded = excludes_block(self._recoveries, height, recoveries)
        return is_excluded and not is_branch_evicted(self._recoveries, height)


def get_epoch(header: Header) -> int:
    return header.view >> _VIEW_BITS


def _decode_configuration(configuration: bytes) -> Configuration:
    """`configuration` is certified, and so well-formed."""
    epoch, *parameters, next_member_id, member_count = _CONFIGURATION_PREFIX.unpack_from(
        configuration
    )
    identities, offset = dict[int, bytes](), _CONFIGURATION_PREFIX.size
    for _ in range(member_count):
        member_id, name_length = _MEMBER_PREFIX.unpack_from(configuration, offset)
        offset += _MEMBER_PREFIX.size + name_length
        identities[member_id], has_rate_cap = _MEMBER_SUFFIX.unpack_from(configuration, offset)
        offset += _MEMBER_SUFFIX.size + has_rate_cap * _RATE_CAP_BYTES
    return Configuration(epoch, Parameters(*parameters), next_member_id, identities)
