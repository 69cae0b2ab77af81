"""Follows the log, switching validator when one fails, stalls or lies."""

import logging
import threading
import time
from collections.abc import Callable, Generator, Sequence
from contextlib import closing
from dataclasses import dataclass
from itertools import cycle
from typing import TypeVar

import grpc
from google.protobuf.message import DecodeError

from ._connection import Connection, decode_certified, describe_error
from ._proto import morrow_pb2 as proto
from .chain import Block, ChainVerifier
from .errors import FormatError, ProofError, UnavailableError
from .network import Network

_LOGGER = logging.getLogger("morrow_client")
_RETRY_DELAY_S = 0.25
_OPEN_TIMEOUT_S = 5.0
# The stall timeout doubles after each round of stalls, so that a large block can cross a slow link.
_MAX_STALL_EXPONENT = 4
_REFUSAL_CODES = (grpc.StatusCode.OUT_OF_RANGE, grpc.StatusCode.INVALID_ARGUMENT)

_Value = TypeVar("_Value")


class _StalledError(Exception):
    """The stream is open and delivers too slowly, or the block does not exist yet."""


class _StreamError(Exception):
    """The stream could not be opened, or it broke."""


class _RefusedError(_StreamError):
    """The validator has pruned the block or sent a false one. Asking it again would not help."""


@dataclass
class _Failures:
    """What has happened since the last block."""

    stall_count: int = 0
    error_count: int = 0
    # Consecutive ones only.
    refusal_count: int = 0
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
        self._connections = connections
        self._chain = ChainVerifier(network, from_height)
        self._to_height = to_height
        self._unavailable_timeout_s = unavailable_timeout_s
        self._stall_timeout_s = (
            2 * parameters.block_interval_ms + 20 * parameters.delay_bound_ms
        ) / 1000
        self._previous_timestamp_ms = 0
        self._failures = _Failures()

    def iter_blocks(self) -> Generator[Block, None, None]:
        for connection in cycle(self._connections):
            if self._is_complete():
                return
            self._chain.discard_partial_block()
            try:
                with closing(self._read_stream(connection)) as blocks:
                    for block in blocks:
                        self._failures = _Failures()
                        yield block
            except _StalledError:
                _LOGGER.info("%s stalled at height %d", connection.url, self._chain.next_height)
                self._failures.stall_count += 1
                self._failures.refusal_count, self._failures.unavailable_since = 0, None
            except _StreamError as error:
                self._handle_failure(connection, error)

    def _is_complete(self) -> bool:
        return self._to_height is not None and self._chain.next_height > self._to_height

    def _handle_failure(self, connection: Connection, error: _StreamError) -> None:
        failures, validator_count, now = self._failures, len(self._connections), time.monotonic()
        description = f"height {self._chain.next_height} from {connection.url}: {error}"
        failures.error_count += 1
        failures.refusal_count = (
            failures.refusal_count + 1 if isinstance(error, _RefusedError) else 0
        )
        failures.unavailable_since = failures.unavailable_since or now
        has_tried_all = failures.error_count % validator_count == 0
        if failures.refusal_count == validator_count or (
            has_tried_all and now - failures.unavailable_since >= self._unavailable_timeout_s
        ):
            raise UnavailableError(f"no validator serves {description}") from None
        if failures.error_count <= validator_count:
            _LOGGER.warning("cannot read %s", description)
        if has_tried_all:
            time.sleep(_RETRY_DELAY_S)

    def _read_stream(self, connection: Connection) -> Generator[Block, None, None]:
        request = proto.StreamBlocksRequest(
            from_height=self._chain.next_height, to_height=self._to_height
        )
        stream = connection.stream_blocks(request.SerializeToString())
        # The waiting time that the blocks' timestamps do not account for. A timeout per block
        # would let a validator fall behind without limit, a little at a time.
        lag_s = 0.0
        try:
            try:
                _call_with_timeout(stream.initial_metadata, stream.cancel, _OPEN_TIMEOUT_S)
            except _StalledError:
                raise _StreamError(f"no response within {_OPEN_TIMEOUT_S} s") from None
            while not self._is_complete():
                exponent = min(
                    self._failures.stall_count // len(self._connections), _MAX_STALL_EXPONENT
                )
                timeout_s, start = self._stall_timeout_s * 2**exponent - lag_s, time.monotonic()
                data = _call_with_timeout(lambda: next(stream, None), stream.cancel, timeout_s)
                lag_s += time.monotonic() - start
                if data is None:
                    raise _StreamError("the validator ended the stream")
                if (block := self._verify_chunk(data)) is not None:
                    lag_s = max(0.0, lag_s - self._credit_block(block))
                    yield block
        except grpc.RpcError as error:
            error_type = _RefusedError if error.code() in _REFUSAL_CODES else _StreamError
            raise error_type(describe_error(error)) from None
        finally:
            stream.cancel()

    def _verify_chunk(self, data: bytes) -> Block | None:
        try:
            chunk = proto.BlockChunk.FromString(data)
            certified = decode_certified(chunk.certified)
            return self._chain.handle_chunk(certified, chunk.first_position, chunk.transfers)
        except (DecodeError, FormatError, ProofError) as error:
            raise _RefusedError(str(error)) from None

    def _credit_block(self, block: Block) -> float:
        """Old blocks must arrive at twice the live rate, or the follower would never catch up."""
        timestamp_ms = block.header.timestamp_ms
        advance_s = max(0, timestamp_ms - self._previous_timestamp_ms) / 1000
        self._previous_timestamp_ms = timestamp_ms
        is_old = time.time() - timestamp_ms / 1000 > self._stall_timeout_s
        return advance_s / 2 if is_old else advance_s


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
