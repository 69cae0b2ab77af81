"""Confirms that the log has a header whose group key is retired.

Retired shares can certify any header at their own heights, so such a certificate proves nothing.
The header needs a hash chain to an anchor: the handover that the next trust row pins, or a header
that more current members serve than can be hostile. The same holds below a generation that follows
a recovery of an earlier release, whose abandoned blocks may still verify.
"""

import bisect
import math
import threading
import time
from collections import Counter, deque
from collections.abc import Iterable, Sequence
from contextlib import closing, suppress
from functools import partial

from ._block_stream import BlockStream
from ._connection import Connection, decode_certified
from ._group_keys import fetch_latest_handover
from ._hedging import ask_validators
from ._membership import Membership
from ._proto import morrow_pb2 as proto
from .errors import ProofError
from .header import CertifiedHeader, Header
from .network import get_fault_count

# A height, and the digest of its header.
Anchor = tuple[int, bytes]

# The most headers in one request. The digest of each multiple of this height is never evicted.
_MAX_RANGE_LENGTH = 1024
_MAX_RECENT_DIGESTS = 16_384
# Up to this distance from an anchor, the hash chain costs less than asking f + 1 members.
_SHORT_RANGE_LENGTH = 16
# A slower request shortens the next range, and moves it to the next node. Releases before 0.5.1
# send whole blocks.
_MAX_RANGE_DURATION_S = 1.0
_RANGE_HEDGE_DELAY_S = 2.0
_CALL_TIMEOUT_S = 5.0


class _ConfirmedDigests:
    """Header digests by height."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._anchors: list[Anchor] = []
        self._insertion_order = deque[Anchor]()

    def add_anchors(self, anchors: Iterable[Anchor]) -> None:
        with self._lock:
            for anchor in anchors:
                bisect.insort(self._anchors, anchor)
                if anchor[0] % _MAX_RANGE_LENGTH:
                    self._insertion_order.append(anchor)
                if len(self._insertion_order) > _MAX_RECENT_DIGESTS:
                    oldest = self._insertion_order.popleft()
                    del self._anchors[bisect.bisect_left(self._anchors, oldest)]

    def find_next(self, height: int) -> Anchor | None:
        """Returns the lowest entry at or above `height`."""
        with self._lock:
            index = bisect.bisect_left(self._anchors, (height, b""))
            return self._anchors[index] if index < len(self._anchors) else None


class HistoryCheck:
    """Shared by all of a client's followers and requests."""

    def __init__(self, membership: Membership, connections: Sequence[Connection]) -> None:
        self._membership = membership
        self._connections = connections
        self._digests = _ConfirmedDigests()
        # Where the next range of headers is requested, and its length.
        self._source_index, self._range_length = 0, _SHORT_RANGE_LENGTH

    def is_confirmed(self, header: Header) -> bool:
        """Returns whether `confirm_header` would succeed without a request."""
        anchor = self._find_anchor(header.height)
        return anchor is None or anchor == (header.height, header.compute_digest())

    def confirm_header(
        self, header: Header, read_ahead: int = 0, timeout_s: float = math.inf
    ) -> bool:
        """Returns whether the verified `header` may be used. A forged one is a `ProofError`.

        The next `read_ahead` heights are confirmed with it. After a timeout, the next call
        continues the hash chain.
        """
        height, deadline = header.height, time.monotonic() + timeout_s
        if anchor := self._find_anchor_above(height):
            read_ahead = min(read_ahead, _MAX_RANGE_LENGTH)
            if is_distant := anchor[0] > height + max(read_ahead, _SHORT_RANGE_LENGTH):
                self._query_members(height + read_ahead)
            self._follow_hash_chain(height, deadline)
            # A gap in the log ends the chain.
            if self._find_anchor_above(height) and (not is_distant or read_ahead):
                self._query_members(height)
        if (anchor := self._find_anchor(height)) is None:
            return True
        if anchor[0] == height and anchor[1] != header.compute_digest():
            raise ProofError(
                f"its block {height} is not in the log: retired shares have certified it, or a "
                "recovery has abandoned it"
            )
        return anchor[0] == height

    def _find_anchor(self, height: int) -> Anchor | None:
        """Returns `None` if a certificate suffices at `height`, or one node is listed alone."""
        trust = self._membership.network.trust
        is_exempt = len(self._connections) == 1 or not trust.needs_confirmation(height)
        if is_exempt or not (row := trust.get_next_row(height)):
            return None
        anchor = self._digests.find_next(height)
        if anchor and anchor[0] < row.first_height - 1:
            return anchor
        return row.first_height - 1, row.previous

    def _find_anchor_above(self, height: int) -> Anchor | None:
        anchor = self._find_anchor(height)
        return anchor if anchor and anchor[0] > height else None

    def _query_members(self, height: int) -> None:
        """Adds an anchor at `height`, if enough nodes serve the same header.

        Departed members do not count, because they are the likely holders of retired shares.
        """
        membership, node_count = self._membership, len(self._connections)
        fetch_handover = partial(fetch_latest_handover, membership)
        for _ in ask_validators(
            self._connections, fetch_handover, membership.knows_current_members
        ):
            pass
        if not membership.knows_current_members():
            return
        latest, counts = membership.latest, Counter[bytes]()
        members = [it for it in self._connections if not latest.has_departed(it.index)]
        threshold = max(
            min(latest.honest_threshold, len(members)), max(1, get_fault_count(node_count)) + 1
        )
        fetch_header = partial(_fetch_headers, from_height=height, to_height=height)
        for (certified,) in ask_validators(members, fetch_header):
            counts[digest := certified.header.compute_digest()] += 1
            if counts[digest] >= threshold:
                # An honest member that has missed a generation still serves its withdrawn blocks.
                with suppress(ProofError):
                    certified.verify(membership.network)
                    self._digests.add_anchors([(height, digest)])
                    return

    def _follow_hash_chain(self, height: int, deadline: float) -> None:
        """Extends the nearest anchor down to `height`. Any node can provide each range."""
        connections = self._connections
        while (anchor := self._find_anchor_above(height)) and time.monotonic() < deadline:
            length, index = min(self._range_length, anchor[0] - height), self._source_index
            answers = ask_validators(
                [*connections[index:], *connections[:index]],
                partial(_fetch_hash_chain, anchor=anchor, length=length),
                hedge_delay_s=_RANGE_HEDGE_DELAY_S,
            )
            if answer := next(answers, None):
                source, anchors, duration_s = answer
                self._digests.add_anchors(anchors)
                is_slow = duration_s > _MAX_RANGE_DURATION_S
                self._source_index = (connections.index(source) + is_slow) % len(connections)
                longer = min(max(4 * length, self._range_length), _MAX_RANGE_LENGTH)
                self._range_length = math.ceil(length / 2) if is_slow else longer
            elif length == 1:
                return
            else:
                # Different nodes may store the parts of the range.
                self._range_length = math.ceil(length / _SHORT_RANGE_LENGTH)


def _fetch_hash_chain(
    connection: Connection, anchor: Anchor, length: int
) -> tuple[Connection, list[Anchor], float]:
    """Returns the source, the `length` anchors below `anchor`, and the duration in seconds."""
    started_at, (last_height, digest), anchors = time.monotonic(), anchor, list[Anchor]()
    for certified in reversed(_fetch_headers(connection, last_height - length + 1, last_height)):
        header = certified.header
        if header.compute_digest() != digest:
            raise ProofError(f"the header of height {header.height} is not in the log")
        anchors.append((header.height - 1, digest := header.previous))
    return connection, anchors, time.monotonic() - started_at


def _fetch_headers(
    connection: Connection, from_height: int, to_height: int
) -> list[CertifiedHeader]:
    """Returns the unverified header of each height, or raises one of `FETCH_ERRORS`."""
    request = proto.StreamBlocksRequest(
        from_height=from_height, to_height=to_height, is_header_only=True
    )
    headers = list[CertifiedHeader]()
    with closing(BlockStream(connection, request, _CALL_TIMEOUT_S)) as stream:
        while (height := from_height + len(headers)) <= to_height:
            chunk = proto.BlockChunk.FromString(next(stream.call))
            if chunk.first_position == 0:
                if chunk.certified.height != height:
                    raise ProofError(f"received height {chunk.certified.height}, expected {height}")
                headers.append(decode_certified(chunk.certified))
    return headers
