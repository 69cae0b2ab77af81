"""The creation time of new ids. They expire by block time, which can be ahead of the clock."""

import math
import threading
import time
from collections.abc import Sequence
from contextlib import closing, suppress

import grpc
from google.protobuf.message import DecodeError

from ._block_stream import BlockStream
from ._connection import Connection, decode_certified
from ._proto import morrow_pb2 as proto
from .errors import MorrowError
from .header import Header
from .network import Network

FETCH_ERRORS = (grpc.RpcError, grpc.FutureCancelledError, DecodeError, MorrowError, StopIteration)
_MAX_CACHE_AGE_S = 10.0
_CALL_TIMEOUT_S = 2.0
_FETCH_TIMEOUT_S = 5.0


def fetch_header(network: Network, connection: Connection, height: int, timeout_s: float) -> Header:
    """Requests the block at `height`. Returns a verified header or raises one of `FETCH_ERRORS`."""
    request = proto.StreamBlocksRequest(from_height=height, to_height=height)
    with closing(BlockStream(connection, request, timeout_s)) as stream:
        certified = decode_certified(proto.BlockChunk.FromString(next(stream.call)).certified)
    certified.verify(network)
    return certified.header


def fetch_latest_header(network: Network, connection: Connection) -> Header:
    """Like `fetch_header`, for the height that the validator reports as its latest."""
    response = connection.start_call("GetStatus", b"", _CALL_TIMEOUT_S).result()
    height = max(1, proto.GetStatusResponse.FromString(response).durable_height)
    return fetch_header(network, connection, height, _CALL_TIMEOUT_S)


class BlockTimeCache:
    def __init__(self, network: Network, connections: Sequence[Connection]) -> None:
        self._network = network
        self._connections = list(connections)
        self._max_age_s = min(_MAX_CACHE_AGE_S, network.parameters.transfer_lifetime_ms / 4000)
        self._lock = threading.Lock()
        self._timestamp_ms = 0
        self._fetched_at = -math.inf

    def get_timestamp_ms(self) -> int:
        """Returns a recent verified block's timestamp, or 0 if no validator has provided one."""
        with self._lock:
            if time.monotonic() - self._fetched_at > self._max_age_s:
                self._timestamp_ms = max(self._timestamp_ms, self._fetch_timestamp_ms())
                self._fetched_at = time.monotonic()
            return self._timestamp_ms

    def _fetch_timestamp_ms(self) -> int:
        deadline = time.monotonic() + _FETCH_TIMEOUT_S
        for connection in list(self._connections):
            with suppress(*FETCH_ERRORS):
                return fetch_latest_header(self._network, connection).timestamp_ms
            # The next fetch starts with a validator that has not failed.
            self._connections.append(self._connections.pop(0))
            if time.monotonic() >= deadline:
                break
        return 0
