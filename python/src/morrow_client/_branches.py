"""The recoveries from lost state that a block certifies, as `docs/formats.md` encodes them."""

import struct
from collections.abc import Sequence
from typing import NamedTuple

from ._encoding import hash_value
from .errors import ProofError
from .header import Header
from .network import Network

# A lane index holds its epoch above this many bits.
_LANE_INDEX_BITS = 52
# The words of the clock state that precede its triples.
_CLOCK_PREFIX_WORD_COUNT = 8
_GENESIS_BRANCH_ID = 0
_EVICTED_BRANCH_ID = 2**64 - 1


class Recovery(NamedTuple):
    # The last block that the recovery keeps.
    height: int
    branch_id: int


# By ascending height.
Recoveries = tuple[Recovery, ...]


def hash_lane_indexes(lane_indexes: Sequence[int]) -> bytes:
    count = len(lane_indexes)
    return hash_value("morrow/v1/lane-indexes", struct.pack(f"<I{count}Q", count, *lane_indexes))


def decode_recoveries(network: Network, header: Header, lane_indexes: Sequence[int]) -> Recoveries:
    """Raises `ProofError` unless `header` certifies `lane_indexes`."""
    if hash_lane_indexes(lane_indexes) != header.lanes_digest:
        raise ProofError(f"the lane indexes of height {header.height} do not match lanes_digest")
    if lane_indexes and lane_indexes[0] >> _LANE_INDEX_BITS:
        # Without a clock state, the last word is a lane's index, which is beyond the list.
        words = list(lane_indexes)[lane_indexes[-1] : -1]
    else:
        words = list(lane_indexes)[network.validator_count :]
    offsets = range(_CLOCK_PREFIX_WORD_COUNT, len(words) - 2, 3)
    return tuple(Recovery(words[it + 1], words[it + 2]) for it in offsets if words[it] == 0)


def get_branch_id(recoveries: Recoveries, height: float) -> int:
    earlier_ids = (it.branch_id for it in reversed(recoveries) if it.height < height)
    return next(earlier_ids, _GENESIS_BRANCH_ID)


def is_branch_evicted(recoveries: Recoveries, height: int) -> bool:
    return get_branch_id(recoveries, height) == _EVICTED_BRANCH_ID


def excludes_block(recoveries: Recoveries, height: int, block_recoveries: Recoveries) -> bool:
    """Returns whether a block neither precedes nor follows the last of `recoveries`."""
    return (
        bool(recoveries)
        and recoveries[-1] not in block_recoveries
        and get_branch_id(recoveries, height) != get_branch_id(block_recoveries, height)
    )


def find_first_listed_height(recoveries: Recoveries) -> int | None:
    """Returns the height of the first block after the evicted branches, if there are any."""
    if len(recoveries) < 2 or not is_branch_evicted(recoveries, recoveries[1].height):
        return None
    return recoveries[1].height + 1
