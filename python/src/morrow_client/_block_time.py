"""The creation time of new ids. They expire by block time, which can be ahead of the clock."""

import math
import threading
import time
from collections.abc import Sequence
from contextlib import closing
from functools import partial

from ._block_stream import BlockStream
from ._connection import Connection, decode_certified
from ._group_keys import fetch_missing_keys
from ._hedging import ask_validators
from ._membership import Membership
from ._proto import morrow_pb2 as proto
from .header import Header
from .network import get_fault_count

_MAX_CACHE_AGE_S = 10.0
_CALL_TIMEOUT_S = 2.0


def fetch_header(
    membership: Membership, connection: Connection, height: int, timeout_s: float
) -> Header:
    """Requests the block at `height`. Returns a verified header or raises one of `FETCH_ERRORS`."""
    return fetch_first_chunk(membership, connection, height, timeout_s)[0]


def fetch_first_chunk(
    membership: Membership, connection: Connection, height: int, timeout_s: float
) -> tuple[Header, proto.BlockChunk]:
    """Like `fetch_header`, and also returns the chunk, whose other fields are unverified."""
    request = proto.StreamBlocksRequest(from_height=height, to_height=height)
    with closing(BlockStream(connection, request, timeout_s)) as stream:
        chunk = proto.BlockChunk.FromString(next(stream.call))
    certified = decode_certified(chunk.certified)
    fetch_missing_keys(membership, connection, certified)
    certified.verify(membership.network)
    return certified.header, chunk


def fetch_latest_header(membership: Membership, connection: Connection) -> Header:
    """Like `fetch_header`, for the height that the validator reports as its latest."""
    height = max(1, connection.fetch_status(_CALL_TIMEOUT_S).durable_height)
    return fetch_header(membership, connection, height, _CALL_TIMEOUT_S)


class BlockTimeCache:
    def __init__(self, membership: Membership, connections: Sequence[Connection]) -> None:
        self._membership = membership
        self._network = network = membership.network
        self._connections = connections
        self._max_age_s = min(_MAX_CACHE_AGE_S, network.parameters.transfer_lifetime_ms / 4000)
        self._lock = threading.Lock()
        self._timestamp_ms = 0
        self._fetched_at = -math.inf

    def get_timestamp_ms(self) -> int:
        """Returns a recent verified block's timestamp, or 0 if no validator has provided one."""
        with self._lock:
            if time.monotonic() - self._fetched_at > self._max_age_s:
                self._fetch_timestamp(0)
            return self._timestamp_ms

    def record_expiry(self, created_ms: int) -> None:
        """Fetches the time again if an expired id of `created_ms` shows it to be too low."""
        end_ms = created_ms + self._network.parameters.transfer_lifetime_ms
        with self._lock:
            if end_ms > max(self._timestamp_ms, _get_unix_ms()):
                self._fetch_timestamp(end_ms)

    def _fetch_timestamp(self, min_timestamp_ms: int) -> None:
        """Reads headers until one is near the local clock, or f + 1 validators have answered."""
        headers = ask_validators(self._connections, partial(fetch_latest_header, self._membership))
        for answer_count, header in enumerate(headers, 1):
            self._timestamp_ms = max(self._timestamp_ms, header.timestamp_ms)
            is_recent = abs(self._timestamp_ms - _get_unix_ms()) <= self._max_age_s * 1000
            has_honest_answer = answer_count > get_fault_count(len(self._connections))
            if self._timestamp_ms >= min_timestamp_ms and (is_recent or has_honest_answer):
                break
        self._fetched_at = time.monotonic()


def _get_unix_ms() -> int:
    return time.time_ns() // 1_000_000
