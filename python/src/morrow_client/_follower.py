"""Follows the log, switching validator when one fails, stalls or lies."""

import logging
import threading
import time
from collections.abc import Callable, Generator, Sequence
from contextlib import closing
from dataclasses import dataclass, field
from typing import TypeVar

import grpc
from google.protobuf.message import DecodeError

from ._block_stream import BlockStream, RefusedError, StreamError, convert_error, iter_open_streams
from ._connection import Connection, decode_certified
from ._lag_probe import LagProbe
from ._proto import morrow_pb2 as proto
from .chain import Block, ChainVerifier
from .errors import FormatError, ProofError, UnavailableError
from .network import Network

_LOGGER = logging.getLogger("morrow_client")
_RETRY_DELAY_S = 0.25
# The stall timeout doubles after each round of stalls, so that a large block can cross a slow link.
_MAX_STALL_EXPONENT = 4

_Value = TypeVar("_Value")


class _StalledError(Exception):
    """The stream is open and delivers too slowly, or the block does not exist yet."""


@dataclass
class _Failures:
    """What has happened since the last block."""

    stall_count: int = 0
    error_count: int = 0
    refused_by: set[Connection] = field(default_factory=set)
    # Since the latest stall or pause.
    failed_in_round: set[Connection] = field(default_factory=set)
    unavailable_since: float | None = None


class Follower:
    def __init__(
        self,
        network: Network,
        connections: Sequence[Connection],
        from_height: int,
        to_height: int | None,
        unavailable_timeout_s: float,
    ) -> None:
        parameters = network.parameters
        # In the order of their next turns, so the validator in use is last.
        self._connections = list(connections)
        self._chain = ChainVerifier(network, from_height)
        self._to_height = to_height
        self._unavailable_timeout_s = unavailable_timeout_s
        self._stall_timeout_s = (
            2 * parameters.block_interval_ms + 20 * parameters.delay_bound_ms
        ) / 1000
        self._previous_timestamp_ms = 0
        self._lag_probe = LagProbe(network, self._stall_timeout_s)
        self._failures = _Failures()

    def iter_blocks(self) -> Generator[Block, None, None]:
        while not self._is_complete():
            request = proto.StreamBlocksRequest(
                from_height=self._chain.next_height, to_height=self._to_height
            )
            streams = iter_open_streams(list(self._connections), request, self._handle_failure)
            with closing(streams):
                for stream in streams:
                    with closing(self._use_stream(stream)) as blocks:
                        for block in blocks:
                            # The other streams start at a height that is now behind.
                            streams.close()
                            yield block

    def _use_stream(self, stream: BlockStream) -> Generator[Block, None, None]:
        # Those that it overtook keep their turns, so that answering first cannot starve them.
        self._connections.remove(connection := stream.connection)
        self._connections.append(connection)
        self._chain.discard_partial_block()
        try:
            with closing(stream):
                for block in self._read_stream(stream):
                    self._failures = _Failures()
                    yield block
        except _StalledError:
            _LOGGER.info("%s stalled at height %d", connection.url, self._chain.next_height)
            self._failures.stall_count += 1
            self._failures.failed_in_round, self._failures.unavailable_since = set(), None
        except StreamError as error:
            self._handle_failure(connection, error)

    def _is_complete(self) -> bool:
        return self._to_height is not None and self._chain.next_height > self._to_height

    def _handle_failure(self, connection: Connection, error: StreamError) -> None:
        failures, validator_count, now = self._failures, len(self._connections), time.monotonic()
        description = f"height {self._chain.next_height} from {connection.url}: {error}"
        failures.error_count += 1
        failures.failed_in_round.add(connection)
        if isinstance(error, RefusedError):
            failures.refused_by.add(connection)
        failures.unavailable_since = failures.unavailable_since or now
        has_tried_all = len(failures.failed_in_round) == validator_count
        if len(failures.refused_by) == validator_count or (
            has_tried_all and now - failures.unavailable_since >= self._unavailable_timeout_s
        ):
            raise UnavailableError(f"no validator serves {description}") from None
        if failures.error_count <= validator_count:
            _LOGGER.warning("cannot read %s", description)
        if has_tried_all:
            failures.failed_in_round.clear()
            time.sleep(_RETRY_DELAY_S)

    def _read_stream(self, stream: BlockStream) -> Generator[Block, None, None]:
        # The waiting time that the blocks' timestamps do not account for. A timeout per block
        # would let a validator fall behind without limit, a little at a time.
        lag_s = 0.0
        # The same with half of each timestamp advance. Old blocks must arrive at twice the live
        # rate, or the follower would never catch up.
        catch_up_lag_s = 0.0
        call = stream.call
        try:
            while not self._is_complete():
                exponent = min(
                    self._failures.stall_count // len(self._connections), _MAX_STALL_EXPONENT
                )
                timeout_s, start = self._stall_timeout_s * 2**exponent - lag_s, time.monotonic()
                data = _call_with_timeout(lambda: next(call, None), call.cancel, timeout_s)
                lag_s += time.monotonic() - start
                catch_up_lag_s += time.monotonic() - start
                if data is None:
                    raise StreamError("the validator ended the stream")
                if (block := self._verify_chunk(data)) is not None:
                    advance_s = self._record_timestamp(block)
                    lag_s = max(0.0, lag_s - advance_s)
                    catch_up_lag_s = max(0.0, catch_up_lag_s - advance_s / 2)
                    if catch_up_lag_s > self._stall_timeout_s:
                        catch_up_lag_s = 0.0
                        self._lag_probe.start_probe(self._connections[:-1], block.header.height)
                    yield block
                    if self._lag_probe.poll_is_behind(block.header.height):
                        raise _StalledError
        except grpc.RpcError as error:
            raise convert_error(error) from None

    def _verify_chunk(self, data: bytes) -> Block | None:
        try:
            chunk = proto.BlockChunk.FromString(data)
            certified = decode_certified(chunk.certified)
            return self._chain.handle_chunk(certified, chunk.first_position, chunk.transfers)
        except (DecodeError, FormatError, ProofError) as error:
            raise RefusedError(str(error)) from None

    def _record_timestamp(self, block: Block) -> float:
        """Returns the seconds by which the timestamp of `block` is after the previous one."""
        timestamp_ms = block.header.timestamp_ms
        advance_s = max(0, timestamp_ms - self._previous_timestamp_ms) / 1000
        self._previous_timestamp_ms = timestamp_ms
        return advance_s


def _call_with_timeout(
    read: Callable[[], _Value], cancel: Callable[[], object], timeout_s: float
) -> _Value:
    """gRPC has a deadline for a whole stream only, so a timer thread cancels a late read."""
    has_expired = threading.Event()

    def expire_read() -> None:
        has_expired.set()
        cancel()

    timer = threading.Timer(timeout_s, expire_read)
    timer.daemon = True
    timer.start()
    try:
        value = read()
    except grpc.RpcError:
        if has_expired.is_set():
            raise _StalledError from None
        raise
    finally:
        timer.cancel()
    if has_expired.is_set():
        raise _StalledError
    return value
